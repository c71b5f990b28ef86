# Where the time goes

**The question for many machines:** on separate hosts the attacked blocks' medians were 120 to 290 ms later than in virtual time ([many hosts](many-hosts.md)). Is that because the
clients' hosts were busy, or because everyone waited? One machine cannot say, since its 32 cores are full for the whole of each block. So the lab now tells what each host's cores did
until 90% had a block, and the runs get twice as many hosts for the clients.

## The attack, at 8bd32a72

This is the code of 0.6.0: `world-attack` with `real-graph+hidden+no-renting`, and 14,350 clients. Times are in ms. A cell has the seeds in order, which were fixed beforehand. The limit is counted as in the next section.
[One machine](figures-0.6.0.md) has 32 cores. The [41 hosts](many-hosts.md#the-code-of-060) lost much time to other tenants, and their seeds each have a hidden block. Each real column leaves out one void run, whose worst block took 19,051 on one machine and 2,210 on many.

| | Virtual, 9311 to 9315 | Real, one machine, 9311 and 9313 | Real, 41 hosts, 9321 and 9323 |
|---|---|---|---|
| **The worst block** | 929, 695, 960, 1601, 1944 | 5387, 5043 | 3960, 5687 |
| The limit | 536, 485, 454, 511, 607 | 536, 460 | |
| A relay has every byte: half | 18, 12, 45, 50, 8 | 39, 46 | 19, 17 |
| 90%, which is also the last | 104, 85, 73, 1074, 65 | 140, 123 | 1018, 1040 |
| The client's relay has stored it: half | 51, 64, 76, 86, 37 | 136, 176 | 91, 66 |
| 90% | 118, 159, 119, 1102, 109 | 291, 250 | 1078, 1054 |
| The last | 220, 236, 159, 1191, 163 | 369, 307 | 1187, 1193 |
| The client has the header: half | 110, 120, 132, 153, 109 | 548, 546 | 213, 219 |
| 90% | 168, 209, 178, 1184, 168 | 888, 852 | 1170, 1185 |
| The last | 299, 357, 292, 1293, 1193 | 1730, 1534 | 2437, 1767 |
| The client has the checked block: half | 134, 149, 157, 181, 132 | 1016, 1071 | 298, 294 |
| 90% | 220, 248, 221, 1204, 203 | 1580, 1672 | 1180, 1226 |
| 99% | 343, 357, 350, 1308, 329 | 2764, 2912 | 1395, 1469 |
| **Up to the 90%, a client waited** for the way up and the mesh | 48, 55, 64, 311, 38 | 93, 96 | 188, 184 |
| For validation and the disk | 11 | 71, 70 | 19, 18 |
| For the header | 52, 60, 53, 65, 59 | 380, 372 | 127, 137 |
| For data and repair | 22, 23, 20, 18, 19 | 384, 433 | 63, 55 |
| **The slowest 1% waited** for data and repair | 208, 211, 209, 216, 329 | 1818, 2198 | 613, 608 |
| Of which their lines were busy | 83, 77, 80, 61, 59 | 264, 267 | 92, 80 |
| **The clients' hosts,** in percent: computing | | 68, 68 | 22, 27 |
| Kernel | | 30, 30 | 15, 16 |
| Withheld | | 0, 0 | 19, 19 |
| Idle | | 1, 2 | 44, 37 |

No host waited for its disk. The flooded relay's host was 7% idle.

**What stands in the way.** Three seeds of five are near twice the limit in virtual time, and no real run is.

- **The last 1%** take over 300 ms more than the rest in each run without a hidden block. Their lines are busy for two fifths of their wait for data at most. With seed 9315 the last header alone takes 1,193, which was not traced.
- **A hidden block still waited a second** before it went up, with seeds 9314, 9321 and 9323. Why the relays' word did not spare it that was not traced.
- **Chatter.** A client sends 135 to 172 times for each block in virtual time, and 213 to 304 when cores are short. That fills one machine, which is now slower than with 0.5.0.
- **Hosts with cores to spare** were not to be had, so the final code's real time on them is unknown.

## The attack, at 421e3ae0

`world-attack` with `real-graph+hidden+no-renting`, at full size: 8 relays, 14,350 clients and 8 blocks of 1.5 MB. Seeds 7401 to 7403 were fixed beforehand, and none has a hidden block.
*Real* is real time on 44 rented hosts of 8 cores (AMD EPYC), with emulated links: one leads, 8 are relays, and 35 have 410 clients each. They were the 44 of 66 that lost least time to other tenants in a probe, and
processors can differ twofold between them. No run was void, every promise held, reach was 99.98% or more, and no mining power was cut off. `tessera-lab run` prints all these figures. Times are in ms, and a cell has the three seeds.

| | Virtual | Real |
|---|---|---|
| **The worst block** | 1273, 896, 952 | 1020, 3094, 1209 |
| The limit | 507, 479, 588 | The same |
| The limit, if every client had the forecast | 294, 273, 354 | The same |
| One client's wait for one block: typical | 161, 164, 164 | 251, 250, 236 |
| The slowest 1% began at | 364, 354, 419 | 599, 655, 592 |

**The limit** is the miner's uplink, then light on the quickest open way, then the client's downlink for what its mempool lacks, for the worst client and block. It charges nothing for processors, loss or queues.
It is set by a node with no mempool, which needs 250 ms for 1.5 MB at 50 Mbit/s.

When each phase had ended, from the pool's first byte, over all clients and blocks. Each cell is the middle one of the three seeds, but the last column has all three.

| Phase | | Half | 90% | The last |
|---|---|---|---|---|
| A relay has every byte | Virtual | 22 | 90 | 90, 77, 131 |
| | Real | 28 | 94 | 94, 79, 134 |
| The client's relay has | Virtual | 70 | 148 | 229, 220, 257 |
| | Real | 65 | 150 | 234, 221, 259 |
| That relay has validated and stored it | Virtual | 81 | 159 | 240, 231, 268 |
| | Real | 82 | 164 | 250, 253, 278 |
| The client has the header | Virtual | 136 | 213 | 536, 339, 410 |
| | Real | 202 | 343 | 798, 934, 793 |
| The client has the checked block | Virtual | 164 | 258 | 1273, 896, 952 |
| | Real | 250 | 408 | 1020, 3094, 1209 |

So **the long tail is well over half of the figure:** 640 to 1,015 ms in virtual time, and 600 to 2,690 in real time.

**Up to the 90%,** what a client did, on average. The last two columns are the slowest 1%, for comparison.

| It | Virtual | Real | Slowest, virtual | Slowest, real |
|---|---|---|---|---|
| Waited for the block to go up and cross the mesh | 59, 65, 78 | 66, 72, 79 | 84, 91, 96 | 68, 78, 83 |
| Waited for validation and the relay's disk | 11, 11, 11 | 18, 16, 15 | 11, 11, 11 | 19, 16, 15 |
| Waited for the header, from its relay or through a server | 62, 59, 61 | 122, 116, 112 | 72, 76, 71 | 252, 336, 254 |
| Received | 4, 3, 3 | 5, 5, 4 | 61, 55, 60 | 81, 63, 73 |
| Waited for data on an idle line, or rebuilt the block | 20, 19, 17 | 38, 33, 29 | 136, 129, 139 | 180, 268, 169 |

And what the hosts' cores did in that time, in percent, by `/proc/stat` every 50 ms. The kernel's share is mostly sending and receiving. A host's figures include the lab's own work, which is two thirds of the processor time on a relay's host.

| Hosts | Computing | Kernel | Disk | Withheld by the provider | Idle |
|---|---|---|---|---|---|
| The flooded relay, with the flood's generator | 28, 30, 24 | 60, 54, 58 | 0 | 2, 0, 0 | 10, 16, 17 |
| The other relays | 24, 24, 24 | 23, 22, 22 | 0 | 6, 10, 2 | 46, 44, 52 |
| The clients | 32, 30, 31 | 18, 17, 17 | 0 | 17, 21, 16; the worst 45, 62, 56 | 33, 31, 36 |

**Why the last were last.**

- **More work, and then waiting.** In virtual time the last client of 16 of the 24 blocks had no mempool, though one node in ten is such. But the slowest 1% use their lines for under a third of their wait for data. The rest is
  requests that go to a server which is far, busy or lacks the bytes, one round after another. In the worst block 1,029 of 1,273 ms were repair.
- **A fault.** The hijack's first block is the worst in two real runs and one virtual one. Its clients find out only then which ways are dead.
- **A slower machine.** Seed 7402's 3,094 ms is one host, which lagged by 1,232 ms. It had the three slowest clients of both blocks that took over 2 s. Its other blocks took 1,322 at most.

**What follows.** Nobody is short of line or disk, and the typical client is within twice its limit in virtual time. So the work goes to the tail, by repeating and moving the slow ones' requests, and to the chatter, which is what
keeps the clients' hosts busy: a client sends about 190 times for each block in real time.

## After the work on the tail, at 65c71462

**The question:** the header came 55 ms later in real time than in virtual time, with the clients' hosts two thirds busy or withheld. Is that their cores? The same seed runs on 35 and on 70 hosts for clients.
`ambush-modest`, which fills one machine's cores too, runs there once.

**It is not their cores alone.** All four runs were **void**, since the flooded relay's host was full and its flood came at 90 to 94% of the rate. So they are no figures of the product's, and the table above stands.
Every promise held in them. They were on another 79 of 104 hosts, some with older processors, and a relay's host needed a quarter more processor time than before.

| Hosts for clients | Seed | Each block's time-to-all | The attacked blocks' medians | Clients' hosts idle | The flooded relay's |
|---|---|---|---|---|---|
| 35 | 7401 | **2724** 1034 1196 1102 1132 1297 860 1160 | 264 to 465 | 37% | 3% |
| 70 | 7401 | **2782** 1469 1050 1433 1397 868 972 1031 | 272 to 400 | 44% | 3% |
| 70 | 7402 | **2562** 1884 1243 921 994 1180 972 927 | 269 to 372 | 46% | 5% |
| 70 | 7403 | **2508** 1378 1236 965 1059 979 1033 1073 | 286 to 409 | 46% | 3% |

Twice the hosts for clients changed nothing, so that guess was wrong. What is left is the relays' hosts, where the lab uses two thirds of the processor time, and its trunk lags by up to 0.5 s.
Next, time a datagram from the relay's socket to the trunk, and give the gateways and the flood's generator cores that the relay does not have.

**The calm first block is new, and not explained.** It took 0.5 to 0.8 s before. Many clients lacked pages when it came, pulled it, and overflowed their lines: 2.8 million drops in seed 7401, for 0.7 before.
Either the slower relays had not finished sending the forecast, or a change of the line's first estimate ([deadline-2900](bugs/deadline-2900-pushed-pages-inflate-the-line.md)) shows only in real time. In virtual time at an eighth, that block takes 183 ms, for 178 before.
By turns on one machine it [did not differ](figures-0.6.0.md#real-time-on-one-machine).

**The crowd found a bug.** `ambush-modest` with seed 7404, on 44 of those hosts, was not void. Half of the deliveries took 3.8 s, 90% took 4.3 and 99% took 4.7, for a limit of 2.3. The clients' downlinks were busy for 113 ms of that, and their hosts were
three quarters idle, while the relays' spent 54% in the kernel. But 59 admitted nodes had the first block late, and some had none in 17 s, which breaks P2 and P7: [deadline-3202](bugs/deadline-3202-debt-after-late-readers.md).
