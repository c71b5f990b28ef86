# client-14: `submit` says `saved` of blocks that the relays have pruned

**Found by** a model tester.

**How it showed.** Relays with `retain_blocks = 100` held blocks from 220 up. `submit` of files 1 to 400 called all
of them saved, and exited 0.

**Cause.** `submit` gave a saved block's result to its ancestors, since in a long run a relay may drop a block before its
receipt has been heard.

**Fix.** A block without receipts of its own is saved only if the same two relays gave receipts for an ancestor and for
a descendant in this run. A relay keeps every block above its oldest, so they have held it. Any other waits for its own,
and ends in code 3 with the likely reason.

A model tester then had a block called saved that was damaged on both relays, and that `submit` never got round to sending. So a relay
must also have said that it has the block (`Cases.submit_says_saved_for_damaged_block`, which failed before).

**Cost.** A run with blocks that are too old waits for `--timeout`, and no longer exits 0.

**Tests.** `Cases.submit_says_saved_for_dropped_blocks`, which failed before. `Retention.ALongRunIsSavedButNotOnceItsOldestBlocksAreDropped`
replaces a test that required the false answer.
