# bridge-138: the pool's calls go to a spare on a branch that the relays have rejected

- **State:** Open.
- **Found by:** a model tester.
- **How it showed:** In the set-up of bridge-137, `getblockcount` gave the spare's height, 12, while the valid chain was at 9.
- **Cause:** `RpcNodes::rank_of` places a tip that the relays do not know by its height, and does not hear of their rejections.
- **Fix:** None has been tried. A node would have to rank last while its chain has a block that the relays have rejected.
- **Test:** `Cases.spare_on_invalid_branch_stops_collector` with `--calls`, which is expected to fail.
