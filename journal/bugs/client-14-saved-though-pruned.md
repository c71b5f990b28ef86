# client-14: `submit` says `saved` of blocks that the relays have pruned

**Open.**

**Found by** a model tester.

**How it shows.** Relays with `retain_blocks = 100` hold blocks from 213 up. `submit` of files 1 to 400 calls all
of them saved, and exits 0.

**Cause.** `save_ancestors` in `client_cli/submit.cpp` gives a saved block's result to its ancestors, since a relay
gives no receipt for a block that it has dropped.

**What was considered.** No fix was built. Other words for an inherited result would also be printed whenever a
child's receipts merely overtake its parent's. A fix needs the relays' lowest block, which a client that only
submits does not ask for, or a short wait for the ancestor's own receipts.

**Test.** `Cases.submit_says_saved_for_dropped_blocks`, expected to fail.
