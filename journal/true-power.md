# Judging `safe_height` by the true mining power

**The problem.** Two recorders checked `safe_height` against the product's own rule, and found none of its 26 faults.

**The check.** `tessera-sim --deposits` gives each site a real power, and keeps every block on which its node has built. It asks of each block that an exchange calls safe whether sites with 80% had been on it. It knows nothing of signs, claims or windows.

**Shares are tenths,** so a set that is too large to do without has 30%. With 100 blocks of history and at most 25 later ones, the relays' count of it cannot fall to a fifth. With free shares the check would need a tolerance, or a history of 2,880 blocks.

| Taken out | First seed that fails |
|---|---|
| A sign names its block | 6 |
| Each site counts apart | 4 |
| A finding names its block | 0 |
| Two relays must vouch | 59 |
| Unlisted miners count against | None of 250. It takes an unlisted tenth and a cut of just a fifth. |
| The window stands still | None of 250. The runs are too short. |

Those last two rest on the unit tests and the cases.

**Runs.** Seeds 1,000,000 to 1,002,999 passed, in virtual time. They ran on the rule of 4e31fd1e. Seeds 2,000,000 to 2,000,999 passed on f7121865. A seed takes 0.9 s of one core.

**What it does not draw,** and where a model tester then found faults on real processes: pools that submit only to their nodes, programs of 0.6.0, two emptied disks, relays with different rosters, and long runs of blocks through neighbours.

**The main job** on f7121865, in virtual time: `world-attack` with `real-graph+hidden+no-renting` held every promise on seeds 9311 and 9312. The worst blocks took 933 and 707 ms, with a reach of 99.98 and 99.99% and no mining power cut off. 0.6.0 took 0.93 and 0.70 s. Clients made 169 to 172 sends for each block.

**Wrong at first.** The check did not count the common prefix as built on, and so failed every run with stated shares.
