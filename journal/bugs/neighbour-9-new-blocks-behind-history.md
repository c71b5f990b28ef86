# neighbour-9: behind a server, new blocks waited 10 to 35 s behind the history

**Found by** a model tester, trying to break the fix of neighbour-4, which had brought it. Rank 1. No release had it.

**How it showed.** A cut-off client fetched 150 old blocks through a server of 20 Mbit/s. New blocks took 22 and 30 s, or had not come.

**Cause.** Servers now fetch old blocks for their neighbours, but ordered requests only by what the asker's network had lately asked for. So
the tip's requests stood behind the asker's own old ones.

**Fix.** Blocks 16 or more below the server's tip have lanes of their own, behind all others, and are counted apart. On a busy machine new
blocks then took 0.5 s for that client, at most 3.7 s for four at 50 Mbit/s, and 1.6 s for twelve at 200.

**Test.** `Cases.new_blocks_wait_behind_history_at_server`.
