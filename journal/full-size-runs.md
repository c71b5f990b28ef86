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
world-attack as-is 7001: reach 99.93%, all in 1796 ms (493 1796 1313 1126 1255 1302 1293 1347), pools 374 ms, light 94, 282 KB + 77 from neighbours, 4814 without a relay, mining 15%, lag 273 ms, held
world-attack as-is 7002: reach 99.98%, all in 1537 ms (245 1537 1353 1185 1457 1306 1261 1261), pools 325 ms, light 61, 210 KB + 160 from neighbours, 11407 without a relay, mining 0%, lag 267 ms, held
world-attack as-is 7003: reach 99.97%, all in 1584 ms (250 1584 1378 1428 1444 1234 1431 1272), pools 377 ms, light 95, 212 KB + 159 from neighbours, 10966 without a relay, mining 15%, lag 308 ms, held
world-attack as-is 7004: reach 99.93%, all in 1611 ms (251 1611 1580 1337 1254 1311 1345 1340), pools 292 ms, light 58, 218 KB + 148 from neighbours, 10019 without a relay, mining 0.07%, lag 329 ms, held
world-attack as-is 7005: reach 99.97%, all in 1696 ms (236 1696 1450 1272 1328 1470 1243 1355), pools 399 ms, light 127, 213 KB + 157 from neighbours, 11028 without a relay, mining 0.07%, lag 293 ms, held
world-attack mid-block 7006: reach 99.99%, all in 2049 ms (286 2049 1455 1327 1367 1458 1282 1346), pools 395 ms, light 117, 227 KB + 140 from neighbours, 10977 without a relay, mining 0%, lag 515 ms, held
world-attack aim-nodes 7007: reach 99.61%, all in 1066 ms (262 883 718 1066 670 942 930 697), pools 87 ms, light 57, 309 KB + 220 from neighbours, 2100 without a relay, mining 34.35%, lag 357 ms, held
world-attack few-serve 7008: reach 98.98%, all in 2767 ms (308 1617 1847 1438 1658 1704 1575 2767), pools 571 ms, light 85, 177 KB + 156 from neighbours, 11585 without a relay, mining 45.51%, lag 363 ms, held
world-attack rogue-mixed 7009: reach 99.95%, all in 5462 ms (389 5191 4274 5387 5462 2628 4123 2240), pools 737 ms, light 106, 206 KB + 224 from neighbours, 11393 without a relay, mining 15.07%, lag 1079 ms, BROKE P2 x1 P7 x1 P2 x1 P7 x1 P2 x1 P7 x1
world-attack none-serves+spare-prefixes 7011: reach 55.57%, all in 1605 ms (654 1605 1029 1244 1388 1434 1469 1044), pools 114 ms, light 76, 228 KB + 0 from neighbours, 6466 without a relay, mining 40.94%, lag 158 ms, held
world-attack no-hijack+rogue-mixed 7012: reach 100%, all in 953 ms (310 841 788 700 918 953 691 528), pools 91 ms, light 53, 290 KB + 17 from neighbours, 266 without a relay, mining 15.51%, lag 374 ms, held
world-typical as-is 7013: reach 100%, all in 383 ms (235 267 379 264 262 320 383 248), pools 73 ms, light 45, 335 KB + 0 from neighbours, 0 without a relay, mining 0%, lag 219 ms, held
world-typical as-is 7014: reach 100%, all in 381 ms (381 236 326 263 251 241 244 250), pools 86 ms, light 57, 339 KB + 0 from neighbours, 0 without a relay, mining 0%, lag 209 ms, held
world-typical as-is 7015: reach 100%, all in 506 ms (338 506 262 246 392 253 253 400), pools 100 ms, light 67, 340 KB + 0 from neighbours, 0 without a relay, mining 0%, lag 202 ms, held
world-herd as-is 7016: reach 100%, all in 3125 ms (3125 3097 2543 2813 2986), pools 453 ms, light 55, 417 KB + 1219 from neighbours, 0 without a relay, mining 0%, lag 435 ms, held
world-herd as-is 7017: reach 100%, all in 3003 ms (2930 2802 3003 2980 2728), pools 427 ms, light 53, 462 KB + 1176 from neighbours, 0 without a relay, mining 0%, lag 541 ms, held
world-herd as-is 7018: reach 100%, all in 3415 ms (2722 3415 2731 2928 2641), pools 388 ms, light 35, 425 KB + 1210 from neighbours, 0 without a relay, mining 0%, lag 406 ms, held
world-herd none-serves 7019: reach 100%, all in 4385 ms (4385 3402 3342 3734 3344), pools 472 ms, light 66, 1630 KB + 0 from neighbours, 0 without a relay, mining 0%, lag 678 ms, held
world-herd none-serves 7020: reach 100%, all in 3527 ms (3279 3057 3316 3527 3250), pools 433 ms, light 47, 1625 KB + 0 from neighbours, 0 without a relay, mining 0%, lag 508 ms, held
world-herd none-serves 7021: reach 100%, all in 3758 ms (3507 3758 3458 3164 3223), pools 411 ms, light 54, 1631 KB + 0 from neighbours, 0 without a relay, mining 0%, lag 520 ms, held
three-herds as-is 7022: reach 23.47%, all in 9263 ms (6289 5605 9263 8704 8172), pools 585 ms, light 28, 1276 KB + 398 from neighbours, 0 without a relay, mining 0%, lag 1399 ms, BROKE P2 x2016 P2 x1470 P2 x5965 P2 x8468 P8 x5 P2 x10767
three-herds as-is 7023: reach 25.26%, all in 9346 ms (6295 5792 9346 9119 8547), pools 522 ms, light 32, 1283 KB + 391 from neighbours, 0 without a relay, mining 0%, lag 1958 ms, BROKE P2 x2481 P2 x1365 P2 x5995 P2 x8529 P2 x10601 P8 x8
race-one-down as-is 7024: reach 100%, all in 3341 ms (3003 2961 3341 3310), pools 415 ms, light 37, 840 KB + 0 from neighbours, 0 without a relay, mining 0%, lag 518 ms, held
world-herd slow-ports 7025: reach 100%, all in 3995 ms (3995 3696 3524 3461 3712), pools 1119 ms, light 44, 120 KB + 1506 from neighbours, 0 without a relay, mining 0%, lag 323 ms, held
world-attack aim-nodes+delay 7026: reach 99.86%, all in 1704 ms (258 911 990 1209 1048 898 1098 1704), pools 89 ms, light 47, 322 KB + 232 from neighbours, 2036 without a relay, mining 2.46%, lag 806 ms, held
world-attack aim-nodes+tamper 7027: reach 99.83%, all in 1808 ms (299 1087 1430 1451 1310 1808 1159 1676), pools 148 ms, light 65, 330 KB + 238 from neighbours, 2018 without a relay, mining 18.77%, lag 902 ms, held
world-attack aim-nodes+replay 7028: reach 97.9%, all in 3757 ms (406 3757 2937 2551 2025 2245 1962 2246), pools 225 ms, light 77, 355 KB + 286 from neighbours, 2051 without a relay, mining 18.12%, lag 1258 ms, held
world-attack rogue-silent 7029: reach 99.98%, all in 1833 ms (246 1815 1641 1653 1833 1734 1707 1605), pools 317 ms, light 54, 210 KB + 164 from neighbours, 11463 without a relay, mining 0%, lag 722 ms, held
world-attack rogue-stall 7030: reach 99.94%, all in 5267 ms (426 5267 2624 2609 2441 2326 2634 2198), pools 521 ms, light 101, 204 KB + 164 from neighbours, 11592 without a relay, mining 15%, lag 770 ms, BROKE P2 x1 P7 x1
world-attack rogue-corrupt 7031: reach 99.79%, all in 6065 ms (644 6065 5424 3187 2798 2624 2939 2535), pools 824 ms, light 64, 217 KB + 199 from neighbours, 10974 without a relay, mining 0%, lag 1435 ms, BROKE P2 x25 P7 x25 P2 x1 P7 x1
world-attack rogue-old 7032: reach 99.98%, all in 2163 ms (372 2163 1732 1788 1894 1709 1634 1640), pools 499 ms, light 117, 210 KB + 167 from neighbours, 11505 without a relay, mining 0%, lag 715 ms, held
world-attack rogue-invalid 7033: reach 99.11%, all in 6662 ms (905 5640 5732 3183 6662 5669 6023 3146), pools 1165 ms, light 91, 213 KB + 236 from neighbours, 11499 without a relay, mining 0%, lag 1695 ms, BROKE P2 x1 P7 x1 P2 x33 P7 x33 P2 x10 P7 x10 P2 x1 P7 x1
world-attack rogue-leave 7034: reach 100%, all in 1730 ms (264 1730 1512 1367 1395 1355 1353 1275), pools 342 ms, light 73, 244 KB + 112 from neighbours, 7794 without a relay, mining 0%, lag 543 ms, held
world-attack aim-pools 7035: reach 98.55%, all in 915 ms (293 915 899 713 767 735 662 663), pools 70 ms, light 40, 291 KB + 16 from neighbours, 668 without a relay, mining 32.32%, lag 295 ms, held
world-attack aim-pools+advice 7036: reach 99.89%, all in 1348 ms (280 1348 968 991 1125 1267 985 1193), pools 90 ms, light 54, 291 KB + 29 from neighbours, 1230 without a relay, mining 0%, lag 592 ms, held
world-attack aim-pools+no-renting 7037: reach 98.91%, all in 1400 ms (300 1010 685 694 920 1400 802 626), pools 113 ms, light 72, 289 KB + 13 from neighbours, 172 without a relay, mining 47.25%, lag 404 ms, held
world-attack mid-block 7038: reach 100%, all in 1962 ms (550 1300 1873 1962 1780 1920 1679 1952), pools 422 ms, light 77, 225 KB + 149 from neighbours, 11506 without a relay, mining 0%, lag 837 ms, held
world-attack aim-nodes 7039: reach 92.17%, all in 6664 ms (325 1679 6664 6291 5801 4952 3808 2137), pools 189 ms, light 69, 318 KB + 294 from neighbours, 2138 without a relay, mining 19.06%, lag 2558 ms, VOID, BROKE P2 x46 P7 x46 P2 x44 P7 x44 P2 x3 P7 x3
world-attack few-serve 7040: reach 98.8%, all in 2154 ms (371 2154 1770 1788 1675 1721 1702 1466), pools 399 ms, light 98, 176 KB + 159 from neighbours, 11502 without a relay, mining 45.36%, lag 859 ms, held
world-attack rogue-mixed 7041: reach 99.51%, all in 8624 ms (469 6208 6798 5700 8624 7303 5312 3152), pools 760 ms, light 105, 213 KB + 223 from neighbours, 11346 without a relay, mining 0%, lag 1584 ms, BROKE P2 x2 P7 x2 P2 x1 P7 x1 P2 x4 P7 x4 P2 x48 P7 x48 P2 x52 P7 x52 P2 x3 P7 x3
world-attack mid-block 7043: reach 99.97%, all in 1887 ms (470 1471 1823 1457 1432 1887 1411 1555), pools 345 ms, light 58, 227 KB + 144 from neighbours, 11451 without a relay, mining 0%, lag 737 ms, held
world-attack aim-nodes 7044: reach 99.83%, all in 1163 ms (251 1058 1163 941 1116 1096 1102 1042), pools 145 ms, light 71, 304 KB + 219 from neighbours, 2122 without a relay, mining 18.12%, lag 417 ms, held
```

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
