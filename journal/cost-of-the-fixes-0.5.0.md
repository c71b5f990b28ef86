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
