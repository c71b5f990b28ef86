# Where the time goes

**The question for many machines:** on separate hosts the attacked blocks' medians were 120 to 290 ms later than in virtual time ([many hosts](many-hosts.md)). Is that because the
clients' hosts were busy, or because everyone waited? One machine cannot say, since its 32 cores are full for the whole of each block. So the lab now tells what each host's cores did
until 90% had a block, and the runs get twice as many hosts for the clients.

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
Both commits must run by turns on the same hosts.

**The crowd found a bug.** `ambush-modest` with seed 7404, on 44 of those hosts, was not void. Half of the deliveries took 3.8 s, 90% took 4.3 and 99% took 4.7, for a limit of 2.3. The clients' downlinks were busy for 113 ms of that, and their hosts were
three quarters idle, while the relays' spent 54% in the kernel. But 59 admitted nodes had the first block late, and some had none in 17 s, which breaks P2 and P7: [deadline-3202](bugs/deadline-3202-debt-after-late-readers.md).
