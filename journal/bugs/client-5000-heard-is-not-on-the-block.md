# client-5000: a pool that was heard counted for blocks that it was not on

- **Found by:** a model tester.
- **How it showed:** A pool with 60% was cut off, and a deposit was credited and undone. It took a replay of 80 old datagrams, signs that came 4 s late, a line that passed polls
  and no blocks, a branch that needed over 10 s, a bridge that had been stopped, an idle second site, or an exchange that had been cut off too. A clock that went back held deposits
  for nothing.
- **Cause:** A sign said when a pool was alive, and not which chain it had. Seven timers tried to make up for that.
- **Fix:** A site signs the block that it mines on, and counts only for that block and its ancestors. A bridge signs its node's tip, and nothing new once it has lost its node. See
  [the design](../signed-blocks.md).
- **Tests:** `Cases.kept_block_ends_hold_in_a_cut`, `Cases.slow_branch_outlasts_hold`, `Cases.absent_exchange_skips_pause_after_dark`, `Cases.blocks_counted_while_polls_pass`,
  `Cases.delayed_signs_vouch_for_later_blocks`, `Cases.stopped_bridge_counts_as_heard`, `Cases.spare_site_hides_cut_off_pool`, `Cases.pool_with_slow_clock_stays_dark`,
  `Cases.bridge_without_its_node_signs_nothing`, `DarkMining.*`, `Tally.*`.
