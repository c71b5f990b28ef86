# Full-size runs with neighbours and forecasts

These runs predate [standing requests](standing-requests.md), [loss feedback](loss-feedback.md), [one send budget](send-budget.md) and [stripes](stripes.md), which replaced the rules that collapse here.

All are on an idle 32-core EPYC virtual machine. Runs on a busy one were useless: there `typical` took 3.5 s
with 0.1.0, and 26 s with neighbours and forecasts, which shows that the new code collapses harder when starved.

| Build | Scenario and case | Seed | Each block, ms | Swarm's lag, ms | Swarm, core-s |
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

The last two builds differ only in the share of a block that a node has just missed.

## What they say

- **Fewer servers were faster under attack**: 1.7 s with 3% against 2.7 s with 30%, though on different seeds. Every
  server costs the swarm `Have`s, so this points at the lab's cores and not at the chains.
- **The first block is the worst** in `typical` and `world-typical`. Clients are probably still fetching the forecast.
- **Three herds are worse than with 0.1.0**, which took 6.5 s from relays alone. Three blocks cost the swarm about 170
  core-seconds, or 7 s on its 24 threads, and it then falls behind its timers. Most bytes still come from relays.
- **A map without servers takes 4.6 s**, where the ports need 2.3 s and the lag is small. So this one is not the
  cores. I have not traced it. The first things to check are whether the far relays' ports stand idle, and whether the new order
  of service or the choice of relay keeps clients at the two that are near half of them.

## The builds that became 0.2.0

The three guesses above were mostly wrong. [The map](relay-choice.md#on-a-map-guessing-by-lot) was the choice of relay, but
[the first block](forecasts.md#the-tail-traced) was the lab's fees, and [the herd](herds.md#the-labs-lag-showed-three-faults-of-the-product)
was the product's answer to lag as much as the cores. These figures are from 1b27ec7:

| Scenario and case | Seed | Reach, % | Mining cut off, % | Without a relay | Each block, ms | Pool delay; light's, ms | KB a client: relays; neighbours | Lag, ms | Promises |
|---|---|---|---|---|---|---|---|---|---|
| `world-attack` | 7001 | 99.93 | 15 | 4814 | 493 **1796** 1313 1126 1255 1302 1293 1347 | 374; 94 | 282; 77 | 273 | Held |
| `world-attack` | 7002 | 99.98 | 0 | 11407 | 245 **1537** 1353 1185 1457 1306 1261 1261 | 325; 61 | 210; 160 | 267 | Held |
| `world-attack` | 7003 | 99.97 | 15 | 10966 | 250 **1584** 1378 1428 1444 1234 1431 1272 | 377; 95 | 212; 159 | 308 | Held |
| `world-attack` | 7004 | 99.93 | 0.07 | 10019 | 251 **1611** 1580 1337 1254 1311 1345 1340 | 292; 58 | 218; 148 | 329 | Held |
| `world-attack` | 7005 | 99.97 | 0.07 | 11028 | 236 **1696** 1450 1272 1328 1470 1243 1355 | 399; 127 | 213; 157 | 293 | Held |
| `world-attack`, `mid-block` | 7006 | 99.99 | 0 | 10977 | 286 **2049** 1455 1327 1367 1458 1282 1346 | 395; 117 | 227; 140 | 515 | Held |
| `world-attack`, `mid-block` | 7038 | 100 | 0 | 11506 | 550 1300 1873 **1962** 1780 1920 1679 1952 | 422; 77 | 225; 149 | 837 | Held |
| `world-attack`, `mid-block` | 7043 | 99.97 | 0 | 11451 | 470 1471 1823 1457 1432 **1887** 1411 1555 | 345; 58 | 227; 144 | 737 | Held |
| `world-attack`, `aim-nodes` | 7007 | 99.61 | 34.35 | 2100 | 262 883 718 **1066** 670 942 930 697 | 87; 57 | 309; 220 | 357 | Held |
| `world-attack`, `aim-nodes` | 7039 | 92.17 | 19.06 | 2138 | 325 1679 **6664** 6291 5801 4952 3808 2137 | 189; 69 | 318; 294 | 2558 | Void. P2 and P7: 46, 44, 3 |
| `world-attack`, `aim-nodes` | 7044 | 99.83 | 18.12 | 2122 | 251 1058 **1163** 941 1116 1096 1102 1042 | 145; 71 | 304; 219 | 417 | Held |
| `world-attack`, `few-serve` | 7008 | 98.98 | 45.51 | 11585 | 308 1617 1847 1438 1658 1704 1575 **2767** | 571; 85 | 177; 156 | 363 | Held |
| `world-attack`, `few-serve` | 7040 | 98.8 | 45.36 | 11502 | 371 **2154** 1770 1788 1675 1721 1702 1466 | 399; 98 | 176; 159 | 859 | Held |
| `world-attack`, `rogue-mixed` | 7009 | 99.95 | 15.07 | 11393 | 389 5191 4274 5387 **5462** 2628 4123 2240 | 737; 106 | 206; 224 | 1079 | P2 and P7: 1, 1, 1 |
| `world-attack`, `rogue-mixed` | 7041 | 99.51 | 0 | 11346 | 469 6208 6798 5700 **8624** 7303 5312 3152 | 760; 105 | 213; 223 | 1584 | P2 and P7: 2, 1, 4, 48, 52, 3 |
| `world-attack`, `none-serves` and `spare-prefixes` | 7011 | 55.57 | 40.94 | 6466 | 654 **1605** 1029 1244 1388 1434 1469 1044 | 114; 76 | 228; 0 | 158 | Held |
| `world-attack`, `no-hijack` and `rogue-mixed` | 7012 | 100 | 15.51 | 266 | 310 841 788 700 918 **953** 691 528 | 91; 53 | 290; 17 | 374 | Held |
| `world-attack`, `aim-nodes` and `delay` | 7026 | 99.86 | 2.46 | 2036 | 258 911 990 1209 1048 898 1098 **1704** | 89; 47 | 322; 232 | 806 | Held |
| `world-attack`, `aim-nodes` and `tamper` | 7027 | 99.83 | 18.77 | 2018 | 299 1087 1430 1451 1310 **1808** 1159 1676 | 148; 65 | 330; 238 | 902 | Held |
| `world-attack`, `aim-nodes` and `replay` | 7028 | 97.9 | 18.12 | 2051 | 406 **3757** 2937 2551 2025 2245 1962 2246 | 225; 77 | 355; 286 | 1258 | Held |
| `world-attack`, `rogue-silent` | 7029 | 99.98 | 0 | 11463 | 246 1815 1641 1653 **1833** 1734 1707 1605 | 317; 54 | 210; 164 | 722 | Held |
| `world-attack`, `rogue-stall` | 7030 | 99.94 | 15 | 11592 | 426 **5267** 2624 2609 2441 2326 2634 2198 | 521; 101 | 204; 164 | 770 | P2 and P7: 1 |
| `world-attack`, `rogue-corrupt` | 7031 | 99.79 | 0 | 10974 | 644 **6065** 5424 3187 2798 2624 2939 2535 | 824; 64 | 217; 199 | 1435 | P2 and P7: 25, 1 |
| `world-attack`, `rogue-old` | 7032 | 99.98 | 0 | 11505 | 372 **2163** 1732 1788 1894 1709 1634 1640 | 499; 117 | 210; 167 | 715 | Held |
| `world-attack`, `rogue-invalid` | 7033 | 99.11 | 0 | 11499 | 905 5640 5732 3183 **6662** 5669 6023 3146 | 1165; 91 | 213; 236 | 1695 | P2 and P7: 1, 33, 10, 1 |
| `world-attack`, `rogue-leave` | 7034 | 100 | 0 | 7794 | 264 **1730** 1512 1367 1395 1355 1353 1275 | 342; 73 | 244; 112 | 543 | Held |
| `world-attack`, `aim-pools` | 7035 | 98.55 | 32.32 | 668 | 293 **915** 899 713 767 735 662 663 | 70; 40 | 291; 16 | 295 | Held |
| `world-attack`, `aim-pools` and `advice` | 7036 | 99.89 | 0 | 1230 | 280 **1348** 968 991 1125 1267 985 1193 | 90; 54 | 291; 29 | 592 | Held |
| `world-attack`, `aim-pools` and `no-renting` | 7037 | 98.91 | 47.25 | 172 | 300 1010 685 694 920 **1400** 802 626 | 113; 72 | 289; 13 | 404 | Held |
| `world-typical` | 7013 | 100 | 0 | 0 | 235 267 379 264 262 320 **383** 248 | 73; 45 | 335; 0 | 219 | Held |
| `world-typical` | 7014 | 100 | 0 | 0 | **381** 236 326 263 251 241 244 250 | 86; 57 | 339; 0 | 209 | Held |
| `world-typical` | 7015 | 100 | 0 | 0 | 338 **506** 262 246 392 253 253 400 | 100; 67 | 340; 0 | 202 | Held |
| `world-herd` | 7016 | 100 | 0 | 0 | **3125** 3097 2543 2813 2986 | 453; 55 | 417; 1219 | 435 | Held |
| `world-herd` | 7017 | 100 | 0 | 0 | 2930 2802 **3003** 2980 2728 | 427; 53 | 462; 1176 | 541 | Held |
| `world-herd` | 7018 | 100 | 0 | 0 | 2722 **3415** 2731 2928 2641 | 388; 35 | 425; 1210 | 406 | Held |
| `world-herd`, `none-serves` | 7019 | 100 | 0 | 0 | **4385** 3402 3342 3734 3344 | 472; 66 | 1630; 0 | 678 | Held |
| `world-herd`, `none-serves` | 7020 | 100 | 0 | 0 | 3279 3057 3316 **3527** 3250 | 433; 47 | 1625; 0 | 508 | Held |
| `world-herd`, `none-serves` | 7021 | 100 | 0 | 0 | 3507 **3758** 3458 3164 3223 | 411; 54 | 1631; 0 | 520 | Held |
| `world-herd`, `slow-ports` | 7025 | 100 | 0 | 0 | **3995** 3696 3524 3461 3712 | 1119; 44 | 120; 1506 | 323 | Held |
| `three-herds` | 7022 | 23.47 | 0 | 0 | 6289 5605 **9263** 8704 8172 | 585; 28 | 1276; 398 | 1399 | P2: 2016, 1470, 5965, 8468, 10767; P8: 5 |
| `three-herds` | 7023 | 25.26 | 0 | 0 | 6295 5792 **9346** 9119 8547 | 522; 32 | 1283; 391 | 1958 | P2: 2481, 1365, 5995, 8529, 10601; P8: 8 |
| `race-one-down` | 7024 | 100 | 0 | 0 | 3003 2961 **3341** 3310 | 415; 37 | 840; 0 | 518 | Held |

The worst block is in bold. A broken promise has its count of cases, for each block on which it broke.

Seeds up to 7018 had a quiet host. For the later ones it withheld 290 core-seconds (7019 to 7023), 26, 57, 143, 190 (7039 to 7042) and 12, in batches of about five runs.
The `silent-servers` runs, 7010 and 7042, did not start: the lab gave up while the 10,000 servers were still being admitted. The `no-hijack` case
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
