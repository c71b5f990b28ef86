# neighbour-1403: a server without the relays' word caused a late and needless gap

- **Found by:** a model tester's random runs.
- **How it showed:** A client was `stale` for 41 s, and then told a gap of ten blocks that its server held.
- **Cause:** The server asked once for the relays' word on them. After the pruning none could sign. It still described them, and the client fetched each again and again, and could not admit it.
- **Fix:** It asks again at each new tip, which needs no timer, since only new tips make relays prune. And it denies an old block that only a word could prove.
- **Gain:** With the first change the client has the blocks in 0.2 s. If every question is lost, the second gives it its gap in 0.2 s, where it took 41 (real time, one run each).
- **Test:** `Cases.server_without_word_stalls_gap`, also with `--never`.
