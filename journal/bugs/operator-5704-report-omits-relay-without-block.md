# operator-5704: `report` gave P1 100% while a running relay lacked the blocks

- **Found by:** a model tester of the operator's tools.
- **How it showed:** One of three relays had a full disk, and lacked 5 of 6 blocks for 15 s. `p1_percent` was 100, then and after its restart.
- **Cause:** Only the passages that relays told were counted. A relay without the block tells none, nor one that gets it in its resync.
- **Fix:** A relay that has run since before a block, and whose news show a lower tip after the deadline, gets a passage that says only how long it lacked the block. Its own word replaces that. Every other relay without a passage counts in `relays_left_out`.
- **Cost:** None in the stored layout: such a passage has `announced` never. A peer of 0.6.0 that fetches it counts it as late too, and shows a senseless `announced_ms`.
- **Test:** `Cases.report_omits_relay_without_block`, `Blocks.ARunningRelayThatLacksABlockCountsAgainstP1UntilItTellsOtherwise`, `Blocks.ARelayThatWasDownIsLeftOutOfP1AndTheReportSaysSo`.
