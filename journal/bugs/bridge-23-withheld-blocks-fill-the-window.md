# bridge-23: with a validator, a fork's first blocks kept back those that they waited for

- **Found by:** A model, trying the fix of bridge-11 at a greater depth.
- **How it showed:** A fork 600 deep took 52 to 79 s, by `submit` and by a bridge.
- **Cause:** A node judges no block of a branch before it overtakes. Until then the first blocks kept their places among
  the 512 that a submitter has under way, and among the 32 whose offers are repeated at full pace.
- **Fix:** Up to 3,072 blocks that a relay withholds do not count toward the 512. Blocks that wait for others do not
  count toward the 32 of those that can get on. The fork then took 14 s on a busy machine.
- **Wrong guess:** 32 places for each kind made a pool send too much (`--neighbours --seed 439`). They share the 32.
- **Cost:** None measured.
- **Tests:** `validator_deep_reorg_crawls` with `DEPTH=600`, also `--bridge`. Both failed before.

## A branch that overfills the quarantine

- **Found by:** A model tester, with a branch of 237 MB.
- **How it showed:** The nodes were shown some 90 blocks of 1 MB and no more, while the relays fetched and dropped the others without end.
- **Cause:** The oldest waiting blocks gave way first, and those were the next to be shown. Nor was a block shown once its parent had gone.
- **Fix:** Blocks that the node has seen give way first. They are remembered, and taken again when their turn is near. Of the others the highest goes.
- **Wrong guess:** That remembering them was enough. One run still stalled at 96 blocks of 240.
- **Wrong guess:** That a node keeps what it has seen. A model tester's lost some in a crash, and the relay stayed silent. A block is now
  shown again if its child gets no verdict (`--crash`).
- **Cost:** What does not fit is uploaded twice.
- **Tests:** `validator_large_branch_stalls`, which failed twice in two runs before.

## A branch that overfills the submitter

- **How it showed:** With `--huge` the nodes were shown 272 blocks of 285.
- **Cause:** A submitter kept each block until it was saved, and only 256 MiB of them.
- **Fix:** `SubmitWindow`, which `submit` and the bridge share, withdraws withheld blocks and has them read again. See [the design](../submit-window.md).
- **Tests:** `validator_large_branch_stalls --huge`, which failed before, and `SubmitWindow.*`. With `--bridge` it passed before too, as timeouts made room.
