# neighbour-10: behind a server, a new block waited for the last 15

Rank 2. What was left of neighbour-9. **Found by** a model tester.

**How it showed.** Four cut-off clients came back after 14 blocks of 1.5 MB, through a server of 50 Mbit/s. The next block took 11 to 13 s at one or two of them.

**Cause.** The 15 blocks below the server's tip shared its lanes, and were charged to the same account. With that mended it still took 3 to 7 s: a client's
link counted as full while its requests for those blocks stood in the server's queue, so it did not ask for the tip at all.

**Fix.** Blocks below the tip's height are counted apart and start four steps behind. A new tip may keep one request going beside requests that only stand at a neighbour.

**Wrong guess.** Going by work also put the higher blocks of a lost branch behind, which `shorter_branch_server_fetches_for_ever` took for endless fetching.

**Test.** `Cases.new_block_waits_behind_recent_at_server`, which failed in four runs of four for its finder.
