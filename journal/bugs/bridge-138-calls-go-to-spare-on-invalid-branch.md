# bridge-138: the pool's calls go to a spare on a branch that the relays have rejected

- **Found by:** a model tester.
- **How it showed:** In the set-up of bridge-137, `getblockcount` gave the spare's height, 12, while the valid chain was at 9.
- **Cause:** `RpcNodes::rank_of` places a tip that the relays do not know by its height, and does not hear of their rejections.
- **Fix:** The bridge remembers the rejected blocks that start a branch, and asks a node whose tip the relays do not know whether its chain has one.
  Such a node ranks as if it stood at that block's parent, behind any that does. It also no longer ends the wait for a new tip.
- **Missed at first:** After a restart, a fork over 100 blocks back is not submitted, so its rejection is not learnt again. A model tester showed that. A shallower one took 2 s to learn again, and a bridge with under 100 headers saw no fork at all.
  A chain that forks over six blocks back, or below the bridge's headers, now gives way until the relays take it.
- **What is left:** Until a bridge with no state has its first tip, or for the 2 s in which the relays judge a fork of up to six blocks, the longer chain is believed.
- **Not chosen:** To rank it last. A node that is still syncing would then get the pool's calls, even if it is the relays whose rules are wrong.
- **Cost:** A `getblockhash` a second for each such block, while a node's tip is unknown to the relays.
- **Test:** `Cases.spare_on_invalid_branch_stops_collector` with `--calls`, and with `--lax-first` too. Both failed before, as did `Cases.restart_forgets_rejected_branch`.
- **Missed again,** as a model tester showed: a bridge that restarted while it was cut off had no tip to judge by, and gave the rejected branch's templates for all of the 30 s watched.
  Nodes are now ranked by the stored chain until this run's has as much work, and rejections are stored too. A node that has yet to answer goes before one that strays or lags.
  So if one node hangs from the start and the other lags, a call can wait 10 s. The stored tip is still told to nobody, since it can be below one that was.
  `Cases.restart_in_cut_gives_invalid_templates`, also with `--shallow`, failed before.
