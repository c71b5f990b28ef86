# operator-622: listing a pool's key raised an incident

- **Found by:** A model tester.
- **How it showed:** A new pool ran three clients as nodes. Once its key was listed, three nodes counted as lost, and as late for each block.
- **Cause:** The census hashes a client's tag with its pool's name. So the client became another, and the node that it had been fell silent.
- **Fix:** A pool's report says that the node with the same tag has left.
- **Test:** `Cases.listed_pool_leaves_lost_nodes`.
