# bridge-23: with a validator, a fork's first blocks kept back those that they waited for

- **Found by:** A model, trying the fix of bridge-11 at a greater depth.
- **How it showed:** A fork 600 deep took 52 to 79 s, by `submit` and by a bridge.
- **Cause:** A node judges no block of a branch before it overtakes. Until then the first blocks kept their places among
  the 512 that a submitter has under way, and among the 32 whose offers are repeated at full pace.
- **Fix:** Up to 3,072 blocks that a relay withholds do not count toward the 512. Blocks that wait for others do not
  count toward the 32 of those that can get on. The fork then took 14 s on a busy machine.
- **Wrong guess:** 32 places for each kind made a pool send too much (`--neighbours --seed 439`). They share the 32.
- **Cost:** None measured.
- **Left:** Beyond 3,500 blocks or 256 MB, the next blocks go only as the first time out, and `submit` must be run again.
  A node that has the branch from its own peers is not affected.
- **Left too:** A model tester stalled a branch of 237 MB for minutes, three times in three, and a second `submit` did not help. By reading, the
  quarantine's 160 MiB push out withheld blocks, and the node is shown a block only while its parent is there.
- **Tests:** `validator_deep_reorg_crawls` with `DEPTH=600`, also `--bridge`. Both failed before.

**Still open.** `validator_large_branch_stalls` is expected to fail: a submitter keeps each block until it is saved, and only 256 MiB
of them. A fix needs submitters that let go of withheld blocks and read them again.

For the relay's part, a quarantine was tried that remembers which blocks the node has seen, and drops those first. It was not kept. With
a mock node the stall under 256 MiB did not show: branches of 200 and 240 MB were saved in four runs of four without the change, and
one run with it stalled at 96 blocks of 240, for a cause that was not found.
