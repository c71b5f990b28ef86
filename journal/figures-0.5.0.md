# The figures of 7a14ef36

`bench/figures 7301 7302 7303`, in real time on 32 AMD EPYC cores. The seeds were fixed beforehand, and these are all the runs.
None was void, and each held every promise. Times are in ms. *Stolen* is the core-seconds that the host withheld.
One later change to the code, b5480f43, was not timed.

| Scenario | Seed | Commit | Each block | Pool delay | KB from relays + neighbours | Lab's lag | Stolen |
|---|---|---|---|---|---|---|---|
| The attack | 7301 | 6f7cb8e | 273 2123 6020 4522 2514 2200 2217 2271 | 601 | 287 + 141 | 1065 | 13 |
| | | 7a14ef36 | 755 2162 4178 3007 1707 2518 1735 1677 | 297 | 289 + 264 | 1032 | 3 |
| | 7302 | 6f7cb8e | 376 2416 5609 2613 1991 1989 1828 1791 | 765 | 251 + 162 | 457 | 0 |
| | | 7a14ef36 | 880 2964 4927 2152 1496 1498 1425 1451 | 415 | 266 + 288 | 1653 | 2 |
| | 7303 | 6f7cb8e | 243 3102 1579 1648 1592 1734 1564 1634 | 188 | 288 + 121 | 486 | 17 |
| | | 7a14ef36 | 377 2334 1478 1499 1460 1447 1560 1414 | 181 | 321 + 253 | 1102 | 2 |
| `world-herd` | 7301 | 6f7cb8e | 1955 2058 2059 1997 1934 | 467 | 125 + 1487 | 403 | 1 |
| | | 7a14ef36 | 1726 1502 1521 1920 1441 | 428 | 194 + 1589 | 580 | 1 |
| | 7302 | 6f7cb8e | 1818 1920 1841 1825 1884 | 408 | 124 + 1488 | 233 | 0 |
| | | 7a14ef36 | 1530 1470 1514 1502 1421 | 380 | 187 + 1578 | 315 | 2 |
| | 7303 | 6f7cb8e | 2178 2250 2009 1949 2163 | 477 | 126 + 1482 | 195 | 0 |
| | | 7a14ef36 | 1521 1509 1508 1650 1600 | 404 | 189 + 1585 | 311 | 2 |
| `world-steady` | 7301 | 6f7cb8e | 360 661 724 752 669 381 513 570 222 624 501 620 552 224 | 99 | 208 | 201 | 1 |
| | | 7a14ef36 | 498 578 526 713 602 503 459 442 238 450 403 476 470 255 | 100 | 209 | 208 | 2 |
| | 7302 | 6f7cb8e | 221 882 880 533 990 941 1249 1427 1619 1654 1442 744 307 | 138 | 207 | 391 | 1 |
| | | 7a14ef36 | 312 851 838 505 687 668 1154 1828 2417 2401 2163 1524 308 | 136 | 211 | 571 | 0 |
| | 7303 | 6f7cb8e | 306 652 560 719 637 598 969 453 1008 591 216 | 126 | 204 | 157 | 1 |
| | | 7a14ef36 | 403 575 434 532 685 829 773 424 673 423 218 | 114 | 208 | 287 | 4 |
| `typical` | 7301 | 72b884f | 1466 921 931 1106 875 1430 977 813 | 94 | 248 | 151 | 1 |
| | | 7a14ef36 | 450 291 254 479 484 431 403 238 | 65 | 289 | 357 | 2 |
| | 7302 | 72b884f | 806 1087 826 807 805 1001 791 852 | 90 | 249 | 112 | 1 |
| | | 7a14ef36 | 226 256 309 478 422 421 458 411 | 46 | 288 | 244 | 0 |
| | 7303 | 72b884f | 1883 815 837 1444 799 785 776 830 | 85 | 249 | 128 | 0 |
| | | 7a14ef36 | 412 245 274 478 470 451 533 397 | 54 | 290 | 333 | 1 |
| `herd-wan` | 7301 | 72b884f | 3813 3584 3518 3509 3134 | 603 | 1685 | 205 | 0 |
| | | 7a14ef36 | 3191 3445 3282 3149 3100 | 374 | 1605 | 334 | 1 |
| | 7302 | 72b884f | 3118 2940 3069 3232 3079 | 481 | 1680 | 214 | 2 |
| | | 7a14ef36 | 3121 2990 2997 3122 3167 | 318 | 1603 | 459 | 0 |
| | 7303 | 72b884f | 3136 3504 3125 3046 3194 | 545 | 1680 | 170 | 1 |
| | | 7a14ef36 | 3109 3108 2971 3123 3054 | 384 | 1607 | 320 | 0 |

The attack left 7,354, 9,011 and 5,457 clients with no relay. Its reach was 99.97, 99.98 and 99.86%, against 99.66, 99.97 and 99.86.
A client sent 146, 155 and 140 times for each block, against a target of 70. With the first two seeds one block left from a hidden address.

Each commit ran in its own lab, so [part of the gain is the lab's](short-of-cores.md). Three things are worse, and their causes were not found:

- `world-steady` with seed 7302, in five blocks in a row.
- The attack's first block, which comes before the hijack, with every seed.
- `herd-wan`, which [took 2.7 to 2.9 s](baseline.md) in earlier versions. That was on other hosts, and not by turns with this one.
