# Full-size runs with neighbours and forecasts

All are on an idle 32-core EPYC virtual machine. Runs beside builds were useless: there `typical` took 3.5 s
with 0.1.0, and 26 s with neighbours and forecasts, which shows that the new code collapses harder when starved.

| Build | Scenario and case | Seed | Each block, ms | Lag, ms | Swarm, core-s |
|---|---|---|---|---|---|
| 1cb6d19 | `world-attack` | 31 | 1210 2259 2240 1803 1883 1495 1580 1741 | 683 | 401 |
| | with `aim-nodes+rogue-mixed`; reach 84.9%, P2 broke | 31 | 5533 to 10174 | 1,036 | 642 |
| | `world-typical` | 31 | 1284 to 1586 | 346 | 343 |
| | `world-herd`; 801 + 1,273 KB a client | 31 | 3735 4320 3735 3585 3669 | 669 | 406 |
| | three herds; P2 broke | 31 | 6408 5969 9502 8811 8212 | 1,312 | 314 |
| | two races, one with a relay down | 31 | 2834 2814 3199 3149 | 610 | 134 |
| 0.1.0 | `typical` | 41, 42, 43 | 582 to 662; 620 to 672; 670 to 716 | 110 to 220 | 142 to 146 |
| e3fd355 | `typical`, by turns with those | 41, 42, 43 | 343 to 774; 143 to 552; 182 to 549 | 135 to 179 | 169 to 199 |
| | `world-attack` | 41 | 2678 2326 1681 1540 1537 1559 2013 1691 | 703 | 413 |
| | with `aim-nodes` | 42 | 1511 1941 2585 2120 2657 2249 2439 1518 | 835 | 515 |
| | with `rogue-mixed`; one delivery late | 43 | 5811 3203 4908 4449 2180 2165 3994 2152 | 694 | 605 |
| 56f2d75 | `world-attack`, `few-serve` | 44 | 1371 1697 1556 1325 1671 1618 1485 1447 | 318 | |
| | `world-typical` | 44 | 1262 687 557 450 586 504 718 708 | 147 | |
| | `world-herd`; 569 + 1,114 KB a client | 44 | 3217 3659 3504 3386 3460 | 305 | |
| | with `none-serves` | 44 | 4944 4600 4569 4536 4763 | 141 | |
| | three herds; P2 broke | 44 | 6845 6908 10587 10097 9482 | 1,711 | |

The manual's figures are from the last two builds, which differ only in the share of a block that a node has just missed.

## What they say

- **Fewer servers were faster under attack**: 1.7 s with 3% against 2.7 s with 30%, though on different seeds. Every
  server costs the swarm `Have`s, so this points at the lab's cores and not at the chains.
- **The first block is the worst** in `typical` and `world-typical`. Clients are probably still fetching the forecast.
- **Three herds are worse than with 0.1.0**, which took 6.5 s from relays alone. Three blocks cost the swarm about 170
  core-seconds, or 7 s on its 24 threads, and it then falls behind its timers. Most bytes still come from relays.
- **A map without servers takes 4.6 s**, where the ports need 2.3 s and the lag is small. So this one is not the
  cores. I have not traced it. The first things to check are whether the far relays' ports stand idle, and whether the new order
  of service or the choice of relay keeps clients at the two that are near half of them.

## After the herd's and the forecast's tails were traced

The three guesses above were a third right. [The map](relay-choice.md#on-a-map-guessing-by-lot) was the choice of relay, but
[the first block](forecasts.md#the-tail-traced) was the lab's fees, and [the herd](herds.md#the-labs-lag-showed-three-faults-of-the-product)
was the product's answer to lag as much as the cores. The manual's figures are these, from 1b27ec7:

```
@LINES@
```

The first `silent-servers` run did not start: the lab gave up while the 10,000 servers were still being admitted. The `no-hijack` case
left a hijack of a few prefixes. Both are mended since.

These are from another machine of the same size, whose host withheld up to 70 core-seconds a run (310 in the last `fork`):

| Build | Run | Seed | Worst block, ms | Reach | Promises |
|---|---|---|---|---|---|
| cdd8401 | `scripts/demo` | 4 | 1,399 | 100% | Held |
| | `world-attack`, `silent-servers` | 91 | 1,860 | 99.99% | Held |
| | `world-attack`, `rogue-mixed` | 7009 | 7,703 | 96.7% | 62 deliveries late |
| 0.1.0 | `faults/fork` | 83 | 4,398 | 100% | Held |
| 2340143 and just before | The same | 82, 83, 83 | 11,000; 10,859 (void); 5,783 | 28%; 12%; 98.9% | P2 broke |
| 589cb69 | The same, with no pages fetched during the fork | 83 | 7,646 | 78% | P2 broke |
| Just before 2340143 | `scale/long-chain` | 82 | 5,733 | 99.0% | P2 broke |

- **The fork of 20 blocks is a regression.** The 5,783 ms run came straight after 0.1.0's. The swarm spent 285 core-seconds for 217, and nodes
  without a mempool finished 1.4 s later. It is not traced. They now ask for a sketch of each small block first, because a forecast is pending, and that is the first thing to check.
- **Rogues cost the swarm twice the time** of a run without them: 1.5 million offers and 120,000 private copies of a block, for the invalid rivals that honest servers
  carry. The same seed took 5,462 ms with 1b27ec7 on the other machine. The larger number of places for offered blocks came in between and may be why. One
  download for each block, whoever offers it, would cut that.

## Overload on ports that drop packets

`typical` at full size [on separate machines](separate-machines.md) reaches 44 to 68% of the clients where 0.1.0 reaches 91 to 99.6%. A tenth of it on
120 Mbit/s ports, in the lab, left some clients without the second block for 24 s, with forecasts and without, where 0.1.0 took 10 s at worst. So forecasts are not
the cause. The order of service is one: on small ports most honest clients are juniors, and the youngest wait for ever while demand is at capacity.

I tried three things together (edb2e24): no spare requests past the deadline, a pause at all relays after a refusal then, and no polls of every relay by a client that
is stale only for a late block. Reach stayed at 45 to 59%. They are kept as they only send less, but they are not the mend.
