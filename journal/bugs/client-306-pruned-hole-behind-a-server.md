# client-306: behind a server, pruned blocks held up those that the relays kept, and were never told as a gap

- **Found by:** A model tester. The second part was listed as a limit.
- **How it showed:** A client with only a neighbour or TCP came back after 390 blocks, of which the relays kept 150. It got none of those, and stayed `stale` for good.
- **Cause:** Only a relay's denial took a block out of the window, or could make a gap.
- **Wrong guesses:** Relays signed a size of 0 for one pruned block, and everything up to there was a gap. That named blocks which the client's own server held, and was undone.
- **Fix:** Once neighbours have denied the lowest block for eight rounds, a second window works down from the top, and the client asks for every relay's signed extent. Those count only as the relays' denials: each block is still put to the neighbours. The same goes for headers.
- **Cost:** Two new messages. While a running relay or the only server is of an earlier release, or a relay that the others hear signs nothing, such a client stays `stale` as before.
- **Test:** `GapsBehindAServer.*`, `Gaps.*BehindAServer*`, `ExtentsTest.*` and `Cases.gap_covers_what_server_holds`.
