# bridge-542: a long branch of easier blocks stayed at the node

- **Found by:** a model tester.
- **How it showed:** With `--node-rpc` alone, the node's chain forked 25 back and overtook with its 146th block. The bridge submitted the first 101 again and again.
- **Cause:** A round was measured in blocks, and the next began at the same fork.
- **Fix:** A round goes on until its work overtakes, as far as the bridge has room.
- **Test:** `Cases.long_easy_branch_stays_at_node`, which failed before.
