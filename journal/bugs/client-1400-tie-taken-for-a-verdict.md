# client-1400: `--after` called a block replaced that only had a rival

- **Found by:** a model tester's random run.
- **How it showed:** `follow --ordered --after` exited with "undo it", of a block on the chain of every relay's tip.
- **Causes:** A client that catches up fetches both sides of a race. The smaller loser came first and became its tip, although no relay had announced it. And the stream took any `fresh` tip without the block for a verdict, even one with just as much work.
- **Fix:** A block that leads to no announced tip does not become the tip unless it has more work than those. The stream stays on the reader's branch until another has more work than all its known headers. While a relay names a block whose header has not come, it waits, but only until the chain grows.
- **Wrong guess:** That such a loser should not count toward being complete either. A client whose tip lacks its parent then stayed `stale` beside a whole rival, which `CompleteWork.CountsAWholeRival…` forbids.
- **Tests:** `Cases.after_calls_winner_replaced` needs the first change, and `Cases.tie_ends_stream_after_block` the second. Also `CompleteWork.WaitsForTheAnnouncedBranch…` and `Ordered.*Tie*`.
