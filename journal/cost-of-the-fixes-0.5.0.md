# What the fixes after 351a803d cost

Commits 351a803d and 3e76edd2 ran by turns, three times each, in real time on an otherwise idle virtual machine with 32 AMD EPYC cores. Each ran its own lab.

```sh
bench/world/run scenarios/world-attack.toml 7301 real-graph+hidden+no-renting
bench/world/run scenarios/world-herd.toml 7301 as-is
bench/world/run scenarios/flood/ambush-modest.toml 4 as-is
```

| Scenario | Commit | Time to all, ms | Reach, % | Pool delay, ms | Late deliveries |
|---|---|---|---|---|---|
| `world-attack` | 351a803d | 6,104, 4,355, 2,969 | 99.77, 99.97, 99.97 | 292, 292, 248 | 6, 0, 0 |
| | 3e76edd2 | 4,034, 3,043, 3,990 | 99.97, 99.97, 99.98 | 282, 253, 258 | 0, 0, 0 |
| `world-herd` | 351a803d | 1,687, 2,174, 1,702 | 100 | 405, 389, 400 | 0, 0, 0 |
| | 3e76edd2 | 1,687, 1,771, 1,697 | 100 | 407, 417, 402 | 0, 0, 0 |
| `ambush-modest` | 351a803d | 12,213, 12,212, 12,213 | 97.17, 91.42, 92.20 | 517, 517, 505 | 814, 2,545, 1,210 |
| | 3e76edd2 | 5,819, 8,364, 9,870 | 96.98, 92.36, 89.36 | 519, 527, 541 | 461, 1,630, 2,744 |

No run was void. The host withheld 25 core-seconds in the first, and at most 4 in any other. The median CPU time is 0.7% higher, inside the earlier range.

So the fixes show no cost in the first two. [deadline-1](bugs/deadline-1-crowds.md) breaks P2 and P7 in every run of the third: the longest wait is shorter, but as many clients are late.

## With the later fixes

`scripts/demo` ran `world-attack` at full size in real time, on 32 idle cores, with 351a803d and 8cb1e776 by turns. Every promise held in each run.

| Longest wait for a block, s | First | Second | Third |
|---|---|---|---|
| 351a803d | 2.61 | 2.38 | 1.80 |
| 8cb1e776 | 2.01 | 3.69 | 1.73 |

The lab's own lag was 0.7 to 1.1 s, and 1.3 s in the slowest run.

## At 47cc30e6

The first two commands above, and the same for `world-steady`, ran by turns on 32 idle cores. Every promise held, and no run was void.

| Scenario | Commit | Time to all, ms | Reach, % | Pool delay, ms |
|---|---|---|---|---|
| `world-attack` | 351a803d | 3,589, 4,493, 3,186 | 99.97 | 265, 281, 248 |
| | 47cc30e6 | 4,339, 1,940, 2,644 | 99.97, 100, 100 | 265, 120, 140 |
| `world-steady` | 351a803d | 716, 675, 628 | 100 | 98, 98, 95 |
| | 47cc30e6 | 716, 753, 776 | 100 | 96, 95, 98 |
| `world-herd` | 351a803d | 1,645, 1,610, 1,637 | 100 | 391, 416, 427 |
| | 47cc30e6 | 1,747, 1,626, 1,582 | 100 | 437, 423, 410 |

The median of `world-steady` is 12% higher, and that of CPU time 3.9%. Both lie above the earlier range. `world-attack` shows no gain: in its two quick runs no block left from a hidden address, for a reason that was not traced.
