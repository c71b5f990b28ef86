# bridge-9: `--node-rpc` left its node without blocks

- **Found by:** Model testers.
- **How it showed:** The parent of a pool's block was never fetched, a node 50 behind stopped at 21, a shorter
  winner was skipped, a dead name server cut the node off, and an early 401 was taken for a broken pipe.
- **Cause:** bcoin's `duplicate` for an orphan counted as taken. Recent went by the old tip's height. Look-ups
  queued outside the timeout. An answer was read only after the whole body had left.
- **Fix:** An orphan's parent is fetched at once, and `duplicate` is doubted until the parent is taken. New blocks
  and those with more work are recent. Each name has one shared look-up, and keeps its last addresses. The answer
  is read after a failed write. A first version still asked for a parent only once, perhaps before the tip had
  moved, and failed one run of two.
- **Cost:** After a change of address, calls use the old one while the name server is slow.
- **Tests:** `node_rpc_never_fetches_parent`, `node_rpc_orphans_taken_for_kept`,
  `shorter_branch_node_rpc_skips_tip`, `node_name_slow_resolver`, `node_rpc_early_401`.
