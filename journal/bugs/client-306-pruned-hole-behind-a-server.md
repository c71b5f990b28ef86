# client-306: behind a server, pruned blocks held up those that the relays kept, and were never told as a gap

- **Found by:** A model tester. The second part was listed as a limit.
- **How it showed:** A client with only a neighbour or TCP came back after 390 blocks, of which the relays kept 150. It got none of those, and stayed `stale` for good.
- **Cause:** Only a relay's denial took a block out of the window, or could make a gap.
- **Fix:** Once neighbours have denied the lowest block for eight rounds, a second window works down from the top. Where that sticks too, the client asks for the block's signed size. A relay signs 0 for one that it has pruned, and once every relay has, all up to there is a gap.
- **Cost:** None in format. While a relay is out of the servers' reach, or is of an earlier release, such a client cannot tell the gap.
- **Test:** `GapsBehindAServer.*`.
