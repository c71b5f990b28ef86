# client-2601: a neighbour could move a client's port just as a block came

- **Found by:** A model tester, with a named neighbour that ignored the client's port and held back its answer to [the trial](client-1600-stale-nat-entry.md).
- **How it showed:** It moved the client every 30 s, each time as a block was submitted. In real time on loopback, those four blocks took 0.28 to 0.38 s, and most others 0.05. A client behind a neighbour and a pool on a one-way path lost nothing measurable, and none turned `stale`.
- **Cause:** An answer at the trial's port counted until the next trial.
- **Fix:** It counts for 2 s after its question, which is as long as a trial lasts when all peers are silent.
- **Left:** A liar still moves the port every 30 s, and can aim at a block that comes within those 2 s.
- **Test:** `PortTrials.AnAnswerThatIsHeldBackMovesNothing`, which fails without the limit.
