# bridge-401: with a spare, a node's shorter branch with more work never got out

- **Found by:** a model tester.
- **How it showed:** One of two nodes moved to a branch that was three blocks shorter and had more work. After 40 s the relays lacked it, and the pool was given the worse tip.
- **Cause:** A tip that the relays do not know was placed by its height, and the collector skipped a node that another outdid.
- **Fix:** Every tip that the relays do not know is collected. Once they know it, it ranks by its work.
- **Cost:** A race's loser that only a spare has is submitted too.
- **Test:** `Cases.shorter_branch_at_one_node_stays_there`.
