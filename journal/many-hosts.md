# The lab on many hosts

## The problem, and the question for many machines

Each attacked block of `world-attack` costs the lab about a second of all 32 cores. Real time gives 1.7
to 4.7 s there, and virtual time 1.4 to 1.9, and one machine cannot say which is the product's. The
old commands for [separate machines](separate-machines.md) could play no flood, no poison and no hijack
among serving clients, so the main job has never run on any.

**The question: with cores to spare, is the time of `world-attack` in real time that of virtual time,
within a quarter?** If not, the model of costs or the product is wrong. [The first runs](#on-separate-machines) are below.

## The design

[The trunk's page](../src/lab/trunk/README.md) says what it does. These were the choices.

| Choice | Instead of | Why |
|---|---|---|
| Every host runs the same steps, and they meet at a few (`Part`) | A coordinator that gives orders | One host is then the same code with one part, and nothing on the trunk is a command. |
| Each swarm is given all clients, and skips those that are elsewhere | A swarm of its own for each host | Numbers, dice, mempools and the 16 processes are then those of one host. It removed the mapping of numbers. |
| Ports follow from the plan, and a gateway holds them as sockets | Capturing IP packets | Trains stay whole on any kernel, and the flood in the clients' name works as it did. |
| A datagram leaves at once with its due time | Adding the real delay to the emulated one | The real way disappears in the link's delay. |
| TCP | UDP | Real loss would pass for the product's. On TCP it is lag, which is measured. |
| References found by content, in bytes that every host has | Folding by the data message's layout | It covers uploads, the mesh, stripes and single transactions alike, and survives a change of the protocol. |
| zstd on the rest | A cache of pages and heads for each link | One library call. |
| A failure ends the sandbox's first process from the trunk's thread | Unwinding the main thread | That may be in any wait. The kernel ends the rest. |

Only the chosen ways were built, so the others have no figures.

## Measured

Real time, on four cores of a busy machine, which **all hosts shared**. The scenario is `world-attack` with
4 relays, 200 nodes, 15 pools, five blocks of 300 KB and a flood of 50,000 packets a second. Each relay had
1 serving and 2 validating threads. "Eight" is one host that only leads, three of clients and four of relays,
on loopback and with clocks 1,000 s apart. Runs alternated, the seeds were fixed beforehand, and every promise
held in all. Times are in ms, for seeds 11, 12 and 13; the median is the mean of the blocks' medians.

| `no-work` poison | Hosts | Time-to-all | Median | Pool delay | CPU, s |
|---|---|---|---|---|---|
| None | One | 414, 797, 412 | 122, 89, 95 | 124, 119, 77 | 22 to 24 |
| None | Eight | 445, 703, 577 | 145, 106, 118 | 138, 127, 92 | 37 to 38 |
| 5 a second | One | 424, 696, 437 | 121, 93, 87 | 120, 113, 72 | 30 to 32 |
| 5 a second | Eight | 532, 649, 530 | 197, 171, 153 | 169, 150, 109 | 61 to 64 |
| 5 a second | One, in virtual time | 409, 966, 461 | 115, 83, 79 | 117, 122, 72 | |

Each relay's host mines its own poison, which takes a third of a core. Four of those on the same four
cores make the second pair differ by more than the first.

With cores to spare the difference goes. At 60 nodes, blocks of 20 KB, a flood of 5,000 and no such poison, one
host and eight ran side by side. Their medians were 54.7 and 56.5, 68.2 and 72.7, and 130.6 and 130.4 ms, and
their times-to-all 188 and 189, 197 and 198, and 348 and 524.

The trunks took 17 to 18 MB for 92 to 110 MB of datagrams at 200 nodes, and 51 MB for 487 MB at 300 nodes with blocks
of 1.5 MB on four hosts. In one run each at 200 nodes, 89 MB of datagrams took 16 MB with both means, 25 MB
with compression alone, and 66 MB with references and next to no compression. So at that size most bytes are
not the blocks'. References should gain more on many hosts, where each link would carry each block once.

With 2,000 nodes, two relays and blocks of 50 KB, a host of 1,000 clients used 17 to 18 CPU-seconds and 24 Mbit/s
at its peak. All four hosts used 53 s, where one used 44. Both runs were short of cores.

Fifteen shipped scenarios, most of them cut to 60 nodes and blocks of 100 KB, ran once each on four hosts, three
at a time: `clock`, `cut`, `fork`, `fronts`, `hidden-address`, `hijack`, `kill-all`, `kill-parts`, `mixture-1`, `partition`,
`rebind`, `revoke`, `one-relay`, `uplinks` and `links`; and so did the floods `every-kind-spoofed`, `lanes-modest` and
`newcomers`. None was void, and only `links` broke promises. It has no slack on four cores: run by itself, it took 4,999 ms on one
host and 5,048 on four, which breaks P2. One run on 28 hosts, with 120 nodes, held every promise.

## What failed

**A signed roster differed between hosts.** The keys follow from one shared secret, but a roster's first
edition has a random link. Each host's relays took their own second edition, and no client did. Part 0 now
hands out the file. `lab_hosts_agree_with_one_host.py` found it.

**The trunk starved a dying relay.** On saturated cores that case failed 5 times in 30, mostly because a restart came over
1 s late. The first guess was the shared disk, and moving the files to memory changed nothing. The killed relay's
threads at niceness 10 were runnable and got no time to end, beside threads at -15 that woke every 0.5 ms.
With the trunk at -5 and the mesh's inlets woken by an eventfd, it passed 10 of 10, and no fault was 0.1 s late.
The two changes were not measured apart.

**A model tester found three more.** With part 0's disk nearly full, `summary.json` said that all held though the
report could not be written; it is now written last. A second part 0 outwaited the run and replaced its summary; the
folder is now locked. A part that was started again during the meeting was never called again.

## On separate machines

The code is 3ab5f293's, and the case `real-graph+hidden+no-renting`. Each host was a rented virtual machine with 8 cores of an
AMD EPYC and an MTU of 60,000, and the links were emulated. Processors can differ twofold between such hosts.

| Hosts | Seed | Each block's time-to-all, ms | Pool delay; light | Reach | Verdict |
|---|---|---|---|---|---|
| 4, at a twentieth with two relays | 21 | 682 888 786 749 837 840 782 839 | 141; 66 | 97.37% | Held |
| 33, as they came | 7400 | 2124 1908 2456 1539 1285 1416 1875 1771 | 365; 73 | 99.99% | Void: the flood had 94.6% of its rate |
| The same again | 7400 | 3131 2160 3062 2165 2145 1535 2242 1986 | 449; 73 | 100% | Void: 78.9% |
| 30, chosen from 48 | 7401 | 359 **1388** 1349 1089 1370 1034 977 1045 | 162; 103 | 99.99% | Held |
| The same | 7402 | 383 **1238** 1072 992 869 1191 1203 1089 | 176; 100 | 99.98% | Held |
| The same | 7403 | **2818** 2002 1261 1374 1318 1102 1213 1475 | 178; 100 | 99.98% | Held |

No mining power was cut off. Seed 7400 has one hidden block, and the three others none. Those were fixed beforehand.

**The hosts did not have the cores that they showed.** The first guess for the void runs was memory that is touched for the first time,
but the second run was worse. `/proc/stat` showed the cause: of about 740 core-seconds, a host lost up to 430 to other tenants, and the same
hosts lost most in both runs. So 48 hosts each ran four busy and four waking processes for 10 s, and the 30 that lost least were used: the best
eight for the relays, 21 for the clients and one to lead. Those still lost 1 to 193 s in the first run, 3 to 254 in the second and 4 to 514 in the
third. There it was a relay's host, and the worst block was the calm one. The swarms' lag at p99 was 117, 42 and 201 ms.

**The answer so far:** the worst block was 18%, 26% and 186% slower than in virtual time, with the same code and seeds. The last is the relay's host that got a third of its time.

| Seed | Virtual: each block's time-to-all | Pool delay | Medians of the attacked blocks, virtual | Real |
|---|---|---|---|---|
| 7401 | 377 **1180** 790 870 965 915 798 815 | 140 | 162 to 277 | 305 to 478 |
| 7402 | 273 **980** 861 908 745 926 792 872 | 143 | 149 to 262 | 267 to 451 |
| 7403 | 195 877 745 934 858 898 903 **985** | 134 | 167 to 353 | 380 to 547 |

The medians are later by 50 ms in a calm block, and by 120 to 290 in an attacked one, so the difference is no matter of a few stalls alone. All of a host's clients
work within the same 0.2 s, when it peaks, and four in five of them are stranded. More hosts for the clients would tell whether that is the cause.

A host of 683 clients peaked at 4.8 to 6.4 cores. The flooded relay's peaked at 6.8 to 7.3, and the others at 3.6 to 6.6. In the first full run, no trunk passed 560 Mbit/s.

## Next

1. Repeat the three seeds' runs with the release's code, on hosts that were chosen by the time that they lose and by their processors. [Later runs](where-the-time-goes.md) have more.
2. The flooded relay's host has next to no slack on eight cores.
3. A train from another host is expanded, and not folded again, so its clients take the slower way of
   `LinkQueue::deliver`. Fold it in `Shard::read_inbox` if the clients' hosts are short of cores.
4. `whole-network` needs a relay's fronts on hosts of their own, and so feeds on the trunk, if one host cannot
   play a relay. With 121 hosts a frame may wait 12 ms for its turn to be written (`kWriteGap`).
5. Plain client processes with real datagrams between machines, and a relay's power cut, are no part of this.

## Plain processes

**The question:** the lab's links have no real MTU, socket buffers or kernel work for each packet, and its relays never lose power. Do a few hundred plain clients
get every block in time over real datagrams of 1,500 bytes, while most are cut off from the relays and a relay's power fails?

Yes, in one run of 82a8bae5 with [even budgets](daily-budgets.md), on 15 virtual machines with an MTU of 1,500 and 2 ms between them. Four ran a relay each at `uplink_mbit = 200`. Ten ran 30
`follow --state` processes each, of which 16 served at 100 Mbit/s; a directory lists no more for one /24. The last ran `submit` as a pool, for a block of 950 KB every 4 s that no client had any of.
Times are from the start of `submit` to each client's `tip` line, by wall clocks that agree within tens of ms.

| While | Blocks | `saved`, s | Last of the 300, s |
|---|---|---|---|
| All reach the relays | 14 | 0.09 to 0.16 | 1.7 to 2.0 |
| The pool and 210 clients, with 7 servers, are cut off from them for 70 s | 17 | 0.55 to 0.73 | 2.6 to 3.2 |

A relay lost its power 27 s into the cut, just as a block came, and was started 15 s later. That block was the slowest. Every client had every block in order, and the relay signed receipts again
4 s after its start. There were 80 spells of `stale`, of 2.2 s at most, five of them with [a wrong reason](bugs/client-2701-queue-taken-for-lost-datagrams.md).

## The target

**The question:** `whole-network` has run only in virtual time, whose costs were measured at a fifth of its size. Does it take as long in real time, and what fills first? A first run at a twentieth of the clients, with the whole flood, sizes the hosts.

That run, of 421e3ae0 with seed 7410 on 16 hosts of 8 cores, was **void**: two of the seven hosts for clients lagged by 1.3 and 1.9 s. They were the two that lost most time to other tenants.

| Host | Processor seconds in 57 s | Peak cores | Trunk's peak, Mbit/s | Idle until 90% had a block |
|---|---|---|---|---|
| A flooded relay, with its generator | 173 to 223 | 6.3 to 6.8 | 360 to 716 | 9 to 58% |
| 507 clients | 138 to 164 | 6.3 to 6.9 | 746 to 1,211 | 11 to 36% |

So the model's 121 hosts are too few. A client of this scenario costs 0.3 processor seconds, three times one of the attack, and 507 fill a host. With half of that, the full size needs 280 hosts for the clients alone,
and none may lose its cores for a second. At most 256 can be rented, and a third of those lose over a tenth of their time.

## The code of 0.6.0

**The question:** the only valid runs on many hosts are of 421e3ae0, and later code took 2.5 to 2.8 s for the calm block in four void runs. Does `world-attack` hold every promise on the final code, and in what time?
The seeds are 9321, 9322 and 9323, fixed beforehand.

The code is 8bd32a72, in real time on 41 of 66 rented hosts with 8 cores each (AMD EPYC), and with emulated links: one leads, 8 are relays and 32 have the clients. **The hosts were poor.** In the probe the middle one lost 11% of its time to other tenants,
and in the runs single hosts lost up to half. Each host of clients lagged by 0.3 to 1.4 s at some moment. Which hosts lost most changed from run to run, so the void run was not repeated, as I had meant to do.

| Seed | Each block's time-to-all, ms | Pool delay; light | Reach | Verdict |
|---|---|---|---|---|
| 9321 | 2472 2076 **3960** 1985 1862 1803 1352 1541 | 296; 47 | 99.90% | Held. The worst block is hidden. 0.07% of the mining power was cut off. |
| 9322 | 2063 1243 **2210** 1040 1197 1029 943 871 | 284; 62 | 100% | Void: the flood had 94.8% of its rate. No promise broke. |
| 9323 | **5687** 3955 2001 1459 2461 1354 2341 1339 | 277; 49 | 99.95% | One client had the first block 0.7 s late, which breaks P2 and P7. That is less than the lab's own lag. |

**So the question is still open for the final code:** these runs show it on starved hosts, and not with cores to spare.

**The slow first block is not calm.** Half of the clients had it within 0.25 to 0.45 s, and 99% within 0.8 to 1.05 s. The hijack begins at 1.0 s. A client that its host has held up until then loses its relay in the middle of the block, and has to find neighbours, as in deadline-53.
The traces of the last clients fit that. The other suspect was the fix of deadline-2900, but on one machine, by turns, the first block took 500 to 915 ms before it and 559 to 876 after. The two commits were not run by turns on these hosts.
