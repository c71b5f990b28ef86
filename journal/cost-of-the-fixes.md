# What the fixes of 0.4.0 cost

Commit 9eb7dc3 and commit 3dd4ad6 ran by turns, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each ran its own lab.

```sh
bench/world/run scenarios/world-attack.toml 1
bench/world/run scenarios/world-typical.toml 1
```

| Scenario | Commit | Time to all, ms | Reach | Pool delay, ms | The lab's lag, ms |
|---|---|---|---|---|---|
| `world-attack` | 9eb7dc3 | 2,892, 2,060, 1,960 | 99.93% | 504, 377, 435 | 227, 191, 175 |
| | 3dd4ad6 | 2,202, 2,119, 2,655 | 99.93% | 398, 400, 468 | 305, 302, 352 |
| `world-typical` | 9eb7dc3 | 584, 430, 385 | 100% | 74, 74, 73 | 232, 282, 215 |
| | 3dd4ad6 | 502, 514, 486 | 100% | 77, 74, 72 | 250, 228, 257 |

No run broke a promise or was void. The medians are 7% and 17% higher, each inside the earlier commit's range. Under attack a client takes 2.6% more
bytes from relays and 4.7% more from neighbours, and there the ranges do not overlap. CPU time for both scenarios was 1,638, 1,558 and 1,518 s before, and
1,671, 1,624 and 1,597 s after. The causes were not looked into.

The same again, with commit 32bf987:

| Scenario | Commit | Time to all, ms | Reach | Pool delay, ms | The lab's lag, ms |
|---|---|---|---|---|---|
| `world-attack` | 9eb7dc3 | 1,924, 2,340, 2,037 | 99.93% | 365, 391, 402 | 178, 199, 160 |
| | 32bf987 | 2,209, 2,153, 2,424 | 99.93% | 383, 393, 460 | 352, 310, 315 |
| `world-typical` | 9eb7dc3 | 424, 282, 454 | 100% | 73, 71, 74 | 273, 304, 274 |
| | 32bf987 | 366, 474, 364 | 100% | 72, 72, 71 | 240, 221, 238 |

Every run held its promises. Under attack the median is 8% higher, and a client takes 4% more bytes from relays and 14% more from neighbours. CPU time
was 1,577, 1,518 and 1,539 s before, and 1,692, 1,682 and 1,689 s after: 10% more.
