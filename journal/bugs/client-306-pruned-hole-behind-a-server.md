# client-306: behind a server, pruned blocks held up those that the relays kept, and were never told as a gap

- **Found by:** A model tester. The second part was listed as a limit.
- **How it showed:** A client with only a neighbour or TCP came back after 390 blocks, of which the relays kept 150. It got none of those, and stayed `stale` for good.
- **Cause:** Only a relay's denial took a block out of the window, or could make a gap.
- **Fix:** Once neighbours have denied the lowest block for eight rounds, a second window works down from the top.
- **Undone, so the second part is open:** Relays signed a size of 0 for a pruned block, and once all had, everything up to there was a gap. A model tester showed that this gap named blocks which the client's own server held. The signatures should count only as the relays' denial.
- **Test:** `GapsBehindAServer.*`, of which `AreTold` is expected to fail.
