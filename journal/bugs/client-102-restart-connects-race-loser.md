# client-102: a restart connected the loser of a race

**Found by** a model tester.

**How it showed.** A reader had moved the tip's file away. After a restart the stream disconnected the tip, connected its rival, and said `fresh` before the `tip` line.

**Cause.** To fetch the file again, the runner made the client forget its tip. A held rival with equal work then took its place.

**Fix.** The client keeps its tip, and the runner only asks for the block. `fresh` waits for its line.

**Tests.** `Cases.restart_connects_race_loser`.
