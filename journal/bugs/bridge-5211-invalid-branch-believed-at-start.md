# bridge-5211: a bridge with no state first believed a node on an invalid branch

- **Found by:** the author of [bridge-138](bridge-138-calls-go-to-spare-on-invalid-branch.md), by reading.
- **How it showed:** With the relays' answers 0.3 s late, the first 17 templates were of the longer, invalid branch.
- **Cause:** Without the relays' chain, nodes rank by height.
- **Fix:** With several nodes, a call that depends on the tip waits at the start until the client is fresh and each node has been compared with that chain, or for 2 s.
- **Cost:** A bridge with several nodes that starts in a cut gives its first work after 2 s.
- **What is left:** A bridge that has never heard a relay has nothing to judge by, and takes the longest chain.
- **Test:** `Cases.first_start_believes_invalid_branch`, which failed before.
