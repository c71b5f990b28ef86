# The figures of 0.1.0

They are the baseline for later work. A run had 8 relays on 10 Gbit/s ports, 14,350 clients and 1.5 MB blocks,
on one idle virtual machine with 32 AMD EPYC cores: Zen 4 (seeds 4001 to 4003) or Zen 3 (2207 to 2209).
*Stolen* is the core time that its host withheld, of about 1,200 core-seconds.

## Reference scenarios

Three runs on each machine, in ms. Every promise held. A missed target is in bold.

| Scenario | Figure | Target | Zen 4 | Zen 3 |
|---|---|---|---|---|
| `typical` | Time-to-all | 700 | 579, 593, 589 | **701**, 650, 671 |
| | Pool delay | 150 | 71, 62, 65 | 78, 65, 73 |
| | KB a client | 270 | 247, 247, 246 | 247, 248, 246 |
| | Stolen, s | | | 19, 3, 1 |
| `herd-wan` | Time-to-all | 2,800 | 2,647, 2,735, 2,664 | **2,837**, 2,771, 2,754 |
| | Pool delay | | 379, 349, 377 | 430, 402, 429 |
| | Stolen, s | | | 36, 1, 12 |
| `attack` | Time-to-all | 1,100 | 987, 778, 827 | 1,088, 899, 901 |
| | Pool delay | | 76, 68, 76 | 86, 79, 87 |
| | Mining power cut off | 0% | 0%, 0%, 0% | 0%, 0%, 0% |
| | Stolen, s | | | 1, 1, 13 |
| `herd-loopback` | First announcement to last client, median block | half of nginx | **844**, **807**, **806** | **1,089**, **1,139**, **1,011** |
| | The same through nginx | | 316, 270, 295 | 463, 654, 491 |

Zen 3 has little to spare. It missed `typical` by 1 ms and `herd-wan` by 1%, in the runs from which most was
stolen. [Three more runs](baseline.md) there missed only `herd-wan`, once, by 4%.

What holds them back:

- `typical`: the cores. A block costs about 8 core-seconds. Over half of a run's CPU time is the lab's
  own, and on Zen 3 its clients run up to 0.16 s late.
- `herd-wan`: the ports need 2.3 s, and run at 99% from the time a relay holds the block. Before that it
  must cross the mesh, and eight relays check its 7,000 signatures on the same cores, which takes up to 0.4 s.
- `attack`: on Zen 3 the worst block is the one during which a relay dies. The flood's generator shares
  the cores. The hijack leaves 8,700 to 12,100 nodes with no path, and these are not timed.
- `herd-loopback`: Tessera takes 2.7 to 3.0 times as long as nginx on Zen 4, and 1.7 to 2.4 times on Zen 3.
  nginx sends by `sendfile`, so a byte is copied once. Tessera copies it three times: into datagrams that
  echo a token, into the kernel, and out. Even with `sendfile`, the work that remains
  [exceeds the target](nginx-comparison.md#why-half-is-out-of-reach).

## Scale

Three runs on Zen 3. Every promise held. Those in brackets are from a slightly earlier build, with seeds
2110 to 2112.

| Scenario | Time-to-all, s | Note |
|---|---|---|
| `scale/ten-times`: 143,500 clients | 3.80, 4.39, 3.16 | 38, 107 and 10 s were stolen, and the lab's clients ran up to 1.6 s late. Beside other work it breaks P2. |
| `faults/fork`: a branch of 20 blocks at once | (3.61, 2.81, 3.50) | Needs the whole machine too. |
| `scale/sixteen-relays`, 4 MB blocks | (1.43, 1.41, 1.43) | |
| `scale/one-survivor` | (2.94, 2.93, 2.92) | The one port needs about 2.8 s. |

A fast path holds 111 MB, with 14,350 clients and with 143,500.

## Separate machines

Eight relays with the kernel gate ran on 8-core virtual machines at four sites, 70 to 200 ms apart, with
0.2% loss and an MTU of 1,500. Each machine's network carries 1.0 to 1.5 Gbit/s, and speeds vary between
runs and up to twofold between machines. [The journal](separate-machines.md) lists every run.

| Run | Clients | Result |
|---|---|---|
| `typical`, three seeds | 12,300 | Every promise held. Time-to-all 3.22, 2.84 and 2.95 s; pool delay 289, 245 and 227 ms. |
| `typical`, one seed | 14,350 | P2 broke: 20 of 114,800 deliveries were late, the worst at 6.2 s. P1 held, at 0.29 s. |
| Power cuts, kills, pauses, partitions, an emptied disk and clock steps | 1,232 | Every promise held; P7 was not tested. The longest waits in five runs were 0.55 s for P1, 4.53 s for P2 and 3.39 s for P8. After a power cut of all relays, each served all 54 saved blocks. |

The relays' network limits `typical`: at 14,350 clients a block fills it for all of the 3 s until the next.
