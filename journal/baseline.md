# The baseline

Later versions are measured against **72b884f**, the first commit on which the whole system ran at full
size. Its first `herd-loopback` run was void, because the machine was busy. On an idle one it
holds every promise. Its tests of invalid blocks and its scripts were still being written.

It and f4364aa were run by turns on an idle 32-core Zen 3 machine, with seeds 2201 to 2203. Times are in
ms, and every promise held.

| | 72b884f | f4364aa |
|---|---|---|
| `typical`, time-to-all | 1348, 1223, 1445 | 683, 676, 653 |
| `typical`, pool delay | 85, 94, 88 | 71, 70, 72 |
| `typical`, KB a client | 248, 250, 248 | 246, 246, 246 |
| `herd-wan`, time-to-all | 3229, 3251, 3461 | 2701, 2909, 2762 |
| `herd-wan`, pool delay | 471, 499, 505 | 374, 441, 378 |
| `herd-wan`, to the last relay | 603, 672, 679 | 286, 385, 330 |
| `herd-loopback`, first announcement to last client, worst block | 2488, 2544, 1430 | 1165, 1367, 1202 |
| `herd-loopback`, time-to-all, median block | 1424, 1307, 1341 | 1294, 1424, 1349 |
| `attack`, time-to-all | does not start (below) | 965, 822, 956 |
| Fast path, MB | 109 | 111 |
| Core-seconds that the host withheld, all runs of a seed | 18, 1, 1 | 6, 47, 8 |

On loopback only the outliers went: the median block is no faster. The lab changed between the two as well,
so some of the gain is the swarm's and not the protocol's.

## The steps between

Time-to-all on idle 32-core machines, with other seeds. The host matters as much as a step does: acf3c84's
two rows are from two hosts, and the second lost 0 to 64 core-seconds a run.

| | `typical` | `herd-wan` | `attack` |
|---|---|---|---|
| 6b521f5 | 767, 759, 774 | 2883, 2843, 2897 | 1126, 1112, 3916 |
| acf3c84 | 774, 779, 746 | 2886, 2787, 2885 | 1058, 1310, 1119 |
| acf3c84, by turns with the next | 684, 695, 786 | | 998, 819, 849 |
| 611a315 (17 to 91 core-seconds lost) | 724, 688, 727 | | 892, 966, 965 |
| 126b237 | 701, 650, 671 | 2837, 2771, 2754 | 1088, 899, 901 |

## What the idle machine showed

`attack.toml` would not start there. That machine runs Linux 6.18, whose verifier gave up on the gate
with `E2BIG`; Linux 7.3, on which it was written, needs 8,000 steps for it. My first guess, the 14 MB
of its one map, was wrong: that kernel creates such a map. The lab lets relays run without the gate
unless there is a flood, so no other scenario had noticed, and the baseline's figures are without it.

Making the three loops global functions, which the verifier checks once each, needs type information,
and the kernel rejects what clang makes of C++ (static members). So the entry points are now shells in
C, with the C++ linked in as bitcode and inlined. The gate then loads on both kernels.
