# client-5114: a reader was told the safe height of another chain

- **Found by** a model tester, who tried what an exchange depends on.
- **How it showed:** In two ways, and each time an example credited a deposit that was then undone.
  A lagging reader of the API was given the newest safe height, capped at its fork with an old tip. And a restarted `follow --ordered` disconnected and connected blocks before its first `risk` line, so a reader that outlived it used the old height on the new branch.
- **Cause:** A height was passed on without its chain.
- **Fix:** A risk names its tip, and one `ReadersRisk` stands before each reader of the API and of `--ordered`. The height rises only as far as the reader's chain is that tip's. It falls before a `disconnect` of a safe block, and is told before a run's or a connection's first step.
  That also covers a reader that stays on its own branch in a tie. Plain `follow` says 0 before a tip that is no child of the last, if it has not told a height yet.
- **Not chosen:** Naming the safe block. Whether that is on a reader's chain takes the headers, on another thread. Whether the reader's top is a tip takes one comparison.
- **Also:** The API gave no `gap` lines, though the manual promises `follow`'s other lines. It does.
- **Tests:** `Cases.api_gives_slow_reader_false_safe_height`, `Cases.restart_connects_before_first_risk`, `Feed.AReaderThatLags…`, `Feed.TheSafeHeightFallsBefore…`.
