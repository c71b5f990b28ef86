# How large a demo a machine can run

**Problem.** `scripts/demo` sized itself by the count of cores. On 32 cores whose host withheld part of their time it was void in three runs of three, and printed verdicts that measured only the lab.

**Choice.** `scripts/cores` has a busy loop on each core watch the clock for 2 s, and leaves out the jumps. That sees other programs, a quota and a host alike, where the kernel's count of stolen time would see only the last. It does not see a slow processor.
The demo counts on three quarters of the result, times the share of the cores that this is, since shared cores also stall. So the full size needs 43 cores.

| Real time, one run each | Measured | Nodes, pools | Worst block | The swarm's lag, of 2 s allowed |
|---|---|---|---|---|
| Three cores; only the nodes scaled, as before | 2.8 | 888, 350 | Void | 8.7 s |
| Three cores | 2.8 | 888, 26 | 1.3 s | 0.6 s |
| Two cores | 1.9 | 647, 20 | 1.7 s | 0.6 s |
| Three cores, beside a load that takes half of each | 1.4 | 236, 10 | 1.2 s | 0.4 s |

Every promise held in the last three. Those ran at a higher priority than the machine's other work, and the first did not.

A fresh clone of 0.6.0 then ran each command once on a machine of 32 cores. The load kept each core busy for 5 ms of every 10.

| Real time | Measured | Nodes, pools | Outcome |
|---|---|---|---|
| `scripts/demo` on all cores, beside the load | 17.6 | 3,198, 83 | Passed; the worst block took 0.67 s. |
| `scripts/demo` on two cores | 2.0 | 656, 21 | Passed; 0.91 s. |
| `scripts/test` on all cores, beside the load | | | 3,671 passed, none failed and 10 were skipped, in 14 minutes. |

`scripts/test` was not run on two cores. Its tests take about two hours of processor time.
