# bridge-137: a spare on an invalid branch kept a valid block from the relays

- **Found by:** a model tester.
- **How it showed:** A spare with laxer rules had a longer branch, which the relays rejected. The first node's new block was not sent in 45 s.
- **Cause:** `RpcCollector` looked only at the node with the best tip.
- **Fix:** It looks at each node. A block shares a lane only with its parent.
- **Test:** `Cases.spare_on_invalid_branch_stops_collector`.
