# The baseline

Later versions are measured against **72b884f**, the first commit on which the whole job ran at full
size. Its first `herd-loopback` run was void, because the machine was also compiling. On an idle one it
holds every promise. Its tests of invalid blocks and its scripts were still being written.

It and 6b521f5 were run by turns on an idle 32-core machine, with seeds 701 to 703. Times are in ms.

| | 72b884f | 6b521f5 |
|---|---|---|
| `typical`, time-to-all | 1470, 1241, 1461 | 767, 759, 774 |
| `typical`, pool delay | 94, 81, 98 | 85, 75, 91 |
| `typical`, KB a client | 248, 249, 250 | 244, 244, 244 |
| `herd-wan`, time-to-all | 3370, 3421, 3582 | 2883, 2843, 2897 |
| `herd-wan`, pool delay | 606, 514, 533 | 488, 409, 450 |
| `herd-wan`, to the last relay | 768, 666, 612 | 357, 317, 322 |
| `herd-loopback`, first announcement to last client, worst block | 1499 (one run) | 1091, 1141, 1217 |
| Fast path, MB | 109 | 111 |

The lab changed between the two as well, so some of the gain is the swarm's and not the protocol's.

## What the idle machine showed

`attack.toml` would not start there. That machine runs Linux 6.18, whose verifier gave up on the gate
with `E2BIG`; Linux 7.3, on which it was written, needs 8,000 steps for it. My first guess, the 14 MB
of its one map, was wrong: that kernel creates such a map. The lab lets relays run without the gate
unless there is a flood, so no other scenario had noticed, and the figures above are without it.

Making the three loops global functions, which the verifier checks once each, needs type information,
and the kernel rejects what clang makes of C++ (static members). So the entry points are now shells in
C, with the C++ linked in as bitcode and inlined. The gate then loads on both kernels.
