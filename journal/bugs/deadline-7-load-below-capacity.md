# deadline-7: honest load below the ports' capacity makes clients late

**Found by** `overloaded_port` and the simulator's crowds, whose failing tests were switched off. Rank 3. **Open.**

**How it shows,** with `tessera-sim --crowd`:

| Port, load, seed | Goodput | Reach | Longest wait |
|---|---|---|---|
| `packets`, 0.7, 2 | 70% | 98.6% | 7.1 s |
| `smoothed`, 0.7, 6 | 61% | 71.1% | 29.6 s |
| `true`, 0.9, 2 | 84% | 86.4% | 8.2 s |
| `smoothed`, 1.5, 8 | 55% | 32.4% | 48 deliveries were still open after 61 s |
| `packets`, 3, 5; `smoothed`, 3, 9 | 47%; 49% | 17%; 19% | 110 s; 112 s |

**Cause.** Not traced. A port that drops packets delivers far less than it carries, so a load of 0.7 is already beyond it.
Nothing was tried but these measurements.

**Tests.** `Crowds.SmoothedAt90PercentReachEveryone`, `SmoothedAt150Percent`, `SmoothedAt300Percent` and
`PacketsAt300Percent`, expected to fail. Each still fails outright on a wrong answer.
