# The figures of 0.6.0

The seeds were fixed before any run: 9311 to 9315 in virtual time, and 9311 to 9313 in real time and for `whole-network`.
Where there is time for fewer, the lowest are taken.

The final code is 8bd32a72, and release 0.5.0 is 8be38202. Each ran in its own lab, by `bench/world/run`, on otherwise idle virtual machines of 32 AMD EPYC cores.
The case is `real-graph+hidden+no-renting`, but `as-is` for the herd and `typical`. These are all the runs. Times are in ms, and *sends* are for each client and block.

**The attack is quicker in virtual time, and slower in real time on one machine.** One later change to the code, c8bcca9b, was not timed.

## Virtual time

No run was void, and each held every promise. The final lab also charges for the signatures of page lists, which that of 0.5.0 does not. A cell has the seeds in order.

| Scenario | Commit | The worst block | Pool delay | Sends | KB from neighbours |
|---|---|---|---|---|---|
| The attack | 8be38202 | 1191 1034 1004 1989 2149 | 117 126 112 386 103 | 158 154 158 130 138 | 354 363 362 188 286 |
| | 8bd32a72 | 929 695 960 1601 1944 | 108 113 109 370 104 | 172 170 172 135 149 | 407 423 414 216 334 |
| `world-shifting` | 8be38202 | 3072 3289 1777 2014 1732 | 302 457 241 255 90 | 181 177 183 151 160 | 221 226 229 175 198 |
| | 8bd32a72 | 2073 3553 1813 1621 1498 | 220 413 233 229 86 | 195 189 196 161 172 | 261 269 272 202 235 |
| `world-herd` | 8be38202 | 1231 1183 1204 1232 1156 | 279 243 233 307 246 | 83 83 83 84 83 | 1590 1585 1572 1600 1575 |
| | 8bd32a72 | 1292 1042 1135 1268 1073 | 280 242 233 312 248 | 88 88 87 89 87 | 1669 1661 1651 1679 1652 |
| The attack, `steady` | 8be38202 | 1049 907 1077 1982 1781 | 116 122 115 388 102 | 177 172 179 147 153 | 339 347 357 217 277 |
| | 8bd32a72, two seeds | 751 632 | 107 110 | 212 206 | 391 406 |
| The attack, `rogue-corrupt` | 8bd32a72, two seeds | 1850 1610 | 107 120 | 175 172 | 421 438 |

| Target | On the final code |
|---|---|
| The attack in 900 | Met with one seed of five. The floors are 536, 485, 454, 511 and 607. |
| With `steady`, 600 after the hijack's first block | Missed with both seeds: 693 and 632. |
| Promises held among corrupt servers | Met with both seeds. |
| Pool delay within 40 of light | Met with three. Light is 91, 78, 79, 65 and 61. With seed 9314 two blocks left from hidden addresses, and pools waited 1,177 and 1,164 for them. |
| Shifting hijacks in twice the floor | Missed with all. The floors are 441, 406, 475, 484 and 587. All but the last seed have a hidden block. |
| The herd in 900 | Missed with all. The floor is 450 to 469. |
| 70 sends | Missed, and more than before. |
| No less reach, and a third more bytes from neighbours at most | Met. Reach is the same in both: 99.93% or more in the attack, and 100% in the others. |
| No mining power cut off | Met in the attack. Shifting hijacks cut off 0.07% and 0.14% with seeds 9311 and 9313, in both commits. |

| The attack's seed | Clients with no relay | Each block, 8be38202 | Each block, 8bd32a72 |
|---|---|---|---|
| 9311 | 11,467 | 323 904 1040 718 1191 813 836 775 | 252 929 496 482 728 560 676 563 |
| 9312 | 11,019 | 246 963 858 895 1034 927 846 724 | 361 682 438 695 601 681 551 532 |
| 9313 | 11,574 | 344 878 746 833 1004 817 867 834 | 390 780 637 655 651 960 664 678 |
| 9314 | 5,464 | 344 981 1989 1054 964 1457 1843 771 | 388 813 1456 1113 733 858 1601 516 |
| 9315 | 8,828 | 253 2149 2061 2111 2095 2124 2114 2131 | 281 1725 1764 1944 1676 1531 1594 1562 |

With seed 9315 every attacked block is slow in both commits, though 99% of the deliveries take 329 at most in the final one. Those last clients were not traced.

## Real time, on one machine

Each pair ran by turns. The first six pairs are of earlier commits and older seeds.

| Seed | Commit | Each block of the attack | Pool delay | Sends | Lab's lag | Verdict |
|---|---|---|---|---|---|---|
| 7401 | 421e3ae0 | 648 13149 15097 14724 10671 7923 5168 2420 | 378 | 246 | 1985 | Broke P2, P7, P8 |
| | 52713099 | 559 4705 4526 4320 2581 2301 2673 1827 | 278 | 214 | 1366 | Held |
| 7402 | 421e3ae0 | 500 8208 10150 8848 7727 5669 3222 2509 | 417 | 236 | 2266 | Void |
| | 52713099 | 876 9002 10481 13791 12812 10092 7365 4602 | 472 | 274 | 3104 | Void |
| 7403 | 421e3ae0 | 915 13365 20015 18775 16039 11517 8791 6266 | 384 | 293 | 3243 | Void |
| | 52713099 | 834 19609 19581 16872 14114 11355 8597 6152 | 411 | 291 | 3289 | Void |
| 7301 | 8be38202 | 370 1670 1417 1396 1225 1356 1248 1389 | 106 | 144 | 957 | Held |
| | 0951fa2c | 478 3382 1860 1848 1632 1562 1752 1420 | 162 | 161 | 1035 | Held |
| 7302 | 8be38202 | 3591 18473 22803 21370 18895 16391 12673 9462 | 948 | 271 | 6903 | Void; the host withheld time |
| | 0951fa2c | 531 4680 6675 10539 8494 6514 4863 2282 | 494 | 198 | 3259 | Void |
| 7401 | 8be38202 | 460 1768 1412 1749 1516 1620 1458 1507 | 196 | 170 | 1319 | Held |
| | 0951fa2c | 496 7433 5677 4898 3221 3647 2411 2187 | 288 | 219 | 1885 | Broke P2, P7, P8 |
| **9311** | 8be38202 | 613 2769 2144 1462 1722 1753 1595 1538 | 192 | 179 | 947 | Held |
| | 8bd32a72 | 994 5387 4526 4326 2797 2937 2409 1814 | 304 | 213 | 1709 | Broke P2 and P7, for two deliveries |
| **9312** | 8be38202 | 497 3145 2171 1996 1599 1704 1690 1506 | 220 | 174 | 938 | Held |
| | 8bd32a72 | 1149 12656 18948 19051 15613 12609 9257 6554 | 495 | 304 | 3408 | Void; reach 81% |
| **9313** | 8be38202 | 386 2243 1499 1486 1633 1739 1492 1456 | 162 | 169 | 675 | Held |
| | 8bd32a72 | 682 5043 4953 4745 3909 4459 2709 1911 | 308 | 219 | 1477 | Held |

In each void run the lab lagged by over 2 s, the flood fell short, and P2, P7 and P8 broke. The cores are full, so [a seventh more work doubles the wait](short-of-cores.md#the-attack-on-one-machine-against-050).
That is [deadline-4400](bugs/deadline-4400-attack-fills-one-machine.md).

`typical` ran by turns with the first version. No run was void, and each held every promise. The floor is 338 to 350. *Withheld* is the core-seconds that the host kept.

| Seed | Commit | Each block | Pool delay | Withheld |
|---|---|---|---|---|
| 9311 | 72b884f | 1464 948 970 892 830 1290 1113 1073 | 117 | 11 |
| | 8bd32a72 | 696 571 501 764 806 567 584 568 | 99 | 24 |
| 9312 | 72b884f | 1207 1002 1088 1021 1390 911 893 871 | 103 | 9 |
| | 8bd32a72 | 608 561 501 503 436 495 500 466 | 73 | 7 |
| 9313 | 72b884f | 1662 1812 842 897 773 787 1372 923 | 92 | 0 |
| | 8bd32a72 | 450 329 251 517 474 493 260 239 | 63 | 1 |

## Not run on the final code

There was no time for `whole-network`, or for `world-herd`, `world-steady` and `herd-wan` in real time. `steady` and `rogue-corrupt` had two seeds of the five.
