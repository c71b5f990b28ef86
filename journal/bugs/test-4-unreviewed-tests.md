# test-4: tests that nobody had reviewed

**Reviewed by** a model that wrote none of them. Four had lost something, which is back.

## Of 0.3.0

| Change | Verdict |
|---|---|
| `anchoring_test` | Stricter in that every tip and root is held against the true chain. **Mended:** three stories had no successor: a liar that comes first, one that comes second, and the roster's snapshot. They pass. The fixture now starts from that snapshot, as a client does. |
| `long_chain_test` | Stricter. The test of provisional tips went with them; its successor wants the true height and work in the first line. |
| 1 ms before `fresh` (e6ddc96) | Sound. It covers the gap between two records of one turn. The limits on `stale` are untouched. |
| A liar's header with real work | Sound. It excuses only a header that no seed mined, with its claimed work, in a run with a liar. Height and work must follow from a true parent; one that is passed on needs the liar's signature. |
| The serving port's slow line | The limits were set after measuring, but can fail: 2.75 and 1.3 times the bytes, where the rule before sent 4.1 and 2.2. They stand for no promise. |
| The `Egress` model | "The depth and one" follows a stated rule, the borrowed token. **Mended:** the same commit (29c5c9a) stopped drawing `seeks_carriers`. A second run of the model draws it, and passes. Tokens that requests earn are only in a test of their own, and `insist` is in neither. |
| The `Download` model | Sound. A spare may be a train and not six datagrams, which follows the code; the tests of thin links bound duplicate bytes. The calm ending feeds the relay's path an answer each second, as polls do. |
| The one-way taps | Stricter: pairs of one-way paths are now owed delivery, and `block_bodies` sees inside carried datagrams. That a lying relay does not sign what a tap has altered is right. |

## Since

| Change | Verdict |
|---|---|
| `AheadSender.WhatANodeAnnounces…` | Stricter: every old answer, and more private cases. |
| `DeepFork.TheTipsAfterIt…` | **Mended:** it passed also if the writer was never held, and no longer had slow reads. It now requires the hold, and the test that it replaced is back, with its 2 s. |
| `candidates_outlive_mempool` | The same load and limit. Its stand-in node is needed to keep the transactions public, and it now asserts that they were. |
| `moment_of_loss_slows_client` | **Mended:** the finder's even line had become a token bucket. Both run. |
| `new_blocks_wait_behind_history_at_server` | Another workload: one client at 20 Mbit/s, for the finder's four at 50. `CLIENTS=4 MBIT=50` held in ten runs of ten on a busy machine, but with up to 4.3 s and a `stale`, where the cap needs 0.64 s. CI does not run it. |
| `move_drops_former_addresses` | Stricter: a warning no longer passes. |
| `snapshot_relay_gives_no_tip`, with `retain_blocks` 300 for 100 | Sound: the relays still start from the snapshot and hold nothing below it. With 100, replaced relays may prune the 132 blocks that the last one needs, which is another matter. |
| `StrayAnswers` | Sound. In the old story the client did hear announcements that were newly signed, so P8 had not begun to count. The new one excuses the checker's two rules on cuts, and measures the 5 s itself, from the last new block. |
| `Retention.ALongRunIsSaved…` | Sound: the old test required a false `saved`. |
| `FarSide.*`, `neighbour_adds_nonce_to_ancestor`, `stop_kills_last_hook`, `restart_leaves_cut_off_client_stale` | Stricter. |
| `refill_through_neighbour`, `fork_through_neighbour` | The same by default, with more variants. |
| `StateTest.RefusesAnotherVersionOfEitherFile` | It now tries each file's next version, not 3 for both. |
