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

**Could the ports have carried it?** The load counts only the bytes that clients lack. With `packets`, 0.7, 2 and `--sends`, the ports sent
656,000 datagrams of data, and sent or received about 190,000 polls, requests, statuses, notices and heartbeats. A port that counts packets is
thus at 0.9 of its capacity at a load of 0.7, and at 1.15 at a load of 0.9, which no order can carry. `tessera-plan capacity --port-packets-per-s`
counts the requests and polls but not the rest, and so still calls such ports sufficient. The `true` ports at 0.9 have room.

**Cause** of the long waits: once a port is behind, the youngest wait behind each new block. No fix was tried.

**Tests.** `Crowds.SmoothedAt90PercentReachEveryone`, `SmoothedAt150Percent`, `SmoothedAt300Percent` and
`PacketsAt300Percent`, expected to fail. Each still fails outright on a wrong answer.
