# What lanes gained and lost at full size, in real time

Lanes were designed and tuned in virtual time, mostly at an eighth of the size. The first real runs at full size, of 8a600e38 by turns with 6f7cb8e, disagree with that for the herd.
The seeds were 7101 to 7103.

| | 6f7cb8e | 8a600e38 |
|---|---|---|
| The attack on the real graph: time-to-all, s | 6.33, 7.62, 5.29 | 4.07, 4.93, 5.13 |
| Its pool delay, ms | 956, 1,448, 1,092 | 301, 569, 512 |
| Its block before the hijack, ms | 224, 306, 253 | 414, 697, 464 |
| Its first block in the hijack, s | 2.53, 1.73, 2.22 | 2.95, 3.04, 2.75 |
| `world-herd`: time-to-all, s | 2.01, 1.97, 2.22 | 3.26, 3.24, 3.35 |
| Its KB for each client from relays; from neighbours | 124; 1,485 | 401 to 529; 1,840 to 1,892 |
| The swarm's lag in it, ms | 189, 210, 380 | 528, 468, 458 |

In virtual time the same herd took 1.2 s, on somewhat earlier code. [herds-on-lanes.md](herds-on-lanes.md) traces the loss.

## Before lanes

These figures are of commit 1967a1a2, one for each seed. The baseline is release 0.4.0, which ran by turns with it and held every promise. A missed target is in bold.

| Scenario | Time-to-all, s | Target | Floor | Baseline | Pool delay, ms | Baseline | Reach, % | Mining cut off, % | Promises |
|---|---|---|---|---|---|---|---|---|---|
| `world-attack` | **1.87, 1.95, 8.70** | 1.2 | 0.49, 0.44, 0.51 | 3.16, 1.93, 2.63 | 403, 272, 619 | 346, 248, 253 | 99.65, 99.93, 97.29 | 0.07, 15.07, 0.07 | Held, held, void |
| `world-typical` | 0.55, 0.50, 0.53 | | 0.40, 0.40, 0.41 | 0.53, 0.64, 0.49 | 85, 74, 108 | 84, 74, 103 | 100 | 0 | Held |
| `world-herd` | **2.05, 2.07, 2.63** | 1.3 | 0.46, 0.47, 0.47 | 2.22, 2.03, 1.94 | 372, 408, 524 | 422, 419, 501 | 100 | 0 | Held |

During the runs with the third seed, the machine's cores waited 202 s for their host, against at most 10 s for any other seed or for the baseline.
