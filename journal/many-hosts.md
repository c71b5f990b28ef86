# The lab on many hosts

## The problem, and the question for many machines

Each attacked block of `world-attack` costs the lab about a second of all 32 cores. Real time gives 1.7
to 4.7 s there, and virtual time 1.4 to 1.9, and one machine cannot say which is the product's. The
old commands for [separate machines](separate-machines.md) could play no flood, no poison and no hijack
among serving clients, so the main job has never run on any.

**The question: with cores to spare, is the time of `world-attack` in real time that of virtual time,
within a quarter?** If not, the model of costs or the product is wrong. It has not been answered yet.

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

## Next

1. Answer the question. Build first, and carry `build/bin/tessera-{lab,client,relay,fast,slow,front}` with the
   libraries that `ldd` names; the hosts also need `ip`, `tc` and `setpriv`, and root for the gate. Begin with
   one clients' host and two relays' hosts at a twentieth, and size the run by `hosts` in `summary.json`. Then play
   three seeds fixed beforehand, each also in virtual time. Use the largest MTU that the machines have.
2. Watch the relay's host first. It has up to four gateways, the flood (3 M packets a second take up to six threads) and
   the poison's miner beside the relay. Eight cores may be too few for the flooded one.
3. A train from another host is expanded, and not folded again, so its clients take the slower way of
   `LinkQueue::deliver`. Fold it in `Shard::read_inbox` if the clients' hosts are short of cores.
4. `whole-network` needs a relay's fronts on hosts of their own, and so feeds on the trunk, if one host cannot
   play a relay. With 121 hosts a frame may wait 12 ms for its turn to be written (`kWriteGap`).
5. Plain client processes with real datagrams between machines, and a relay's power cut, are no part of this.
