# neighbour-17: a server told new clients first of a stopped relay's tip

Rank 2. **Found by** a model tester.

**How it showed.** One relay had been down for 300 blocks. A bridge that started behind a serving client fetched all 300, and was `stale` meanwhile.

**Cause.** A server keeps each relay's last announcement, and answered a poll with the oldest first. A new client owes every block from the first tip that it hears of.

**Fix.** The one with most work goes first. One that lies over 100 blocks down the server's own chain does not go at all.

**Test.** `Cases.stopped_relays_tip_comes_first`, which failed before.
