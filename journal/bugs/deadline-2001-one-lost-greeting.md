# deadline-2001: one lost greeting made a client `stale`

- **Found by:** `--pools --seed 114`, after a change of timing.
- **How it showed:** A server was `stale` for 1.2 s beside a neighbour that had a way, which breaks P8.
- **Cause:** It had given that neighbour up in an earlier cut, and its port had changed. The search greeted it once, that was lost, and the next greeting came after 2 s.
- **Fix:** In a search's first second, a neighbour that was given up is greeted in each round.
- **Test:** That seed, which failed before.
