# operator-5001: power that a relay did not know of counted as present

- **Found by:** a model tester.
- **How it showed:** A pool with 30 to 60% was cut off, and the relays signed 0 to 18%. It was behind a proxy, had only submitted, had grown, had been listed again or given its
  `pool_percent` late, or the relays had been upgraded, or a day had passed. Another pool's junk offers erased its blocks.
- **Cause:** Each relay kept its own two counters for each pool, which stood still or began anew in many cases. Whatever they missed was not dark. A ring of 256 offers, for all
  pools together, said who had mined a block.
- **Fix:** Each block of a true window has an owner or counts against. Claims are signed and passed on, each pool has its own room for them, and the window stands still in a cut. A
  relay with no record seeds it from its block log.
- **Tests:** `Cases.pool_behind_proxy_has_no_share`, `Cases.late_pool_percent_is_ignored`, `Cases.dark_share_lags_behind_pools_growth`, `Cases.upgrade_forgets_mining_shares`,
  `Cases.relisted_pool_has_no_share`, `Cases.pool_never_heard_is_not_dark`, `Cases.hold_ends_after_a_day_of_cut`, `Cases.pools_junk_offers_erase_shares`, `Tally.*`, `Returning.*`.
