# A branch larger than the submitter's memory

**Problem.** An external validator judges a side branch only when it overtakes. Until then the relays withhold its blocks, and drop those that the node has seen.
Afterwards they need them again, lowest first. A submitter that keeps each block until it is saved so stops at its limit: at 272 blocks of 285, with 1 MB each
([bridge-23](bugs/bridge-23-withheld-blocks-fill-the-window.md)).

| Option | Verdict |
|---|---|
| Count no withheld block | Memory has no bound. |
| Let go of the oldest, and go round again | A submitter cannot tell when the branch has overtaken, and a losing one would circle. |
| Keep the lowest half, and let go of each later block once it is withheld | A node that crashes loses its newest blocks, and nobody would offer them. |
| **Keep the lowest half and the newest quarter** | Chosen. The lowest are always on offer, so the way back begins without a signal. |

The first three were judged by reasoning, and not built. The lowest blocks would time out while a long branch is shown. So their timeout does not count while
blocks are being set aside, or saved after that. A small branch sets none aside, and keeps its timeout.

**Measured,** in real time on a busy machine, one run each: `validator_large_branch_stalls --huge` takes 45 s in all, and `--crash` 46 s.
A branch of 4,300 small blocks took 190 s. The relays' calls to two mock nodes in one Python process set that pace: they were shown a steady 42 blocks a second, at five calls each.

**Cost.** A block that was set aside is read and uploaded twice. On the way back a submitter may hold 384 MiB, not 256.
