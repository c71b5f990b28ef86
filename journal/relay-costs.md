# What a client costs a relay

**The problem.** After [the first work on many clients](many-clients.md), an idle node still cost a relay 0.92 of what it did in 6f7cb8e, and four threads sent pushes no faster than one.

The figures are of real time on an idle 32-core EPYC, three runs each, by turns with 6f7cb8e: `bench/scale/run 5321` with two blocks, and `push_bench`.
A relay's time is that of all its processes, less that of a run with ten nodes. They were taken just before relays got a process for their front.

## The roofline

| Work | Floor | 6f7cb8e | Now | What lies between |
|---|---|---|---|---|
| 8,000 idle nodes on two relays, core-seconds in about 22 s | 1.3, at 5.7 µs a poll | 7.5, 7.9, 7.7 | 3.8, 3.8, 4.0 | Over a veth the sender also pays for the delivery. Upkeep is nearly a third. |
| The same nodes following 50 KB/s | | 14.7, 15.2, 15.1 | 5.6, 6.1, 5.6 | |
| Following alone | 0.9, for a push, a request and a reply every 1.5 s | 7.2, 7.3, 7.4 | 1.8, 2.3, 1.7 | Cache misses in the accounts |
| Pushes of 50 KB from four threads, Gbit/s | 150, four times one thread's | | 115 to 136 | The loop needs 3 µs a push, for notices and the queue. |
| The same where the kernel splits each train | 54, likewise | | 44 to 53 | |

So an idle node costs half. One that follows costs 0.38, and its following alone a quarter.

## Polls in larger batches

At 5,000 polls a second a nap of 1 ms made batches of two to five. Sleeping and waking were a quarter of the readers' time, and every batch met cold caches.
A reader that has found several polls and nothing else now naps for 10 ms. The fast path's time for idle nodes fell from 5.3-5.7 s to 2.7-2.8. A lone poll is answered as soon as before.

- Pools time their uplinks by two polls, so the gate puts theirs with the seniors' requests.
- Nodes measure round trips up to 10 ms longer, and a junior's first request may wait as long. With blocks of 200 bytes, whose last client is one that lost the push, time-to-all was 336 to 416 ms against 258 to 320.
  How much of that is the nap's was not measured.
- A relay that gets 60,000 polls a second had full batches already, so it should gain little. Only fewer polls would help there.

Each batch of requests also woke every serving thread, and waking and spinning were a third of their time while nodes followed. It now wakes one. That was not measured apart.

## Threads that pack what they send

Handing a packed train to another core cost the loop 5 to 9 µs, which is as much as sending it. Now it hands over the notices and a reference to the bytes (`transfer::Train`).

| Gbit/s | The loop itself | 1 thread | 2 | 4 |
|---|---|---|---|---|
| Before, without queue or notices | 49 to 50 | 54 to 55 | 41 to 79 | 47 to 61 |
| Now | 37 to 40 | 36 to 42 | 68 to 81 | 115 to 136 |
| Now, where the kernel splits each train | 12 to 14 | 13 to 15 | 26 to 30 | 44 to 53 |

These go over loopback to sockets that drop them. No network card was at hand. Stores that bypass the cache were not tried: they need code for each processor, and still leave the packing to the loop.

## `slice-of-ten-times`

In virtual time its blocks take 1.08, 0.74 and 0.64 s (seed 5301). In real time on seven cores they take 2.6 to 3.5 s, against 3.3 to 3.9 for 6f7cb8e. The target is 1.5.

The cores are the limit, and not the ports. In a profile on a busy machine, polls alone filled 2.8 of the seven, and each block filled them all for 4 s. The clients took two thirds of that time, and read their datagrams up to 1.7 s late.
Each burst of transactions became about six pages, and each page cost every follower a list and up to two exchanges. So at most a sixth of the pushes were recipes: the other clients had not finished their pages, or their relay had called itself crowded.

## Floods with lanes

All 24 scenarios of `scenarios/flood/` were run once in virtual time, most at a tenth of their size. Two faults showed:
[a crowd on the lanes](bugs/deadline-41-crowd-on-the-lanes.md), which has two new scenarios, and [honest debts](bugs/deadline-42-honest-debts-in-a-herd.md), which showed only at full size. No relay raised a groundless incident.

| At full size, in virtual time | Seed | Each block, s | Promises |
|---|---|---|---|
| `ambush-modest`, before the fixes | 5301 | 3.79, 3.68, 3.79 | Held |
| `crowd-first-large`, likewise | 5301 | 3.78, 3.45, 3.31 | Held |
| `ambush-after-restart`, likewise | 5301 | **7.71**, 3.73, 3.43, 3.29 | **P2 and P7 broken** |
| The same, after them | 5301 | 3.91, 3.62, 3.52, 3.44 | Held |
| `scale/ten-times` | 5331 | 0.60, 0.48, 0.44, 0.53 | Held |

| `tessera-plan capacity` | Expects, s | The worst block in virtual time |
|---|---|---|
| A herd with no servers | 3.3 | 3.0 at a tenth; 3.8 beside a crowd |
| `world-herd` | 1.07 | 1.06 at a tenth; 1.24 in [lanes](lanes.md) |
| `ten-times` | 0.65 | 0.60 |
| Its slice | 0.65 | **1.08**, for a few nodes that got no notice of the first block; 0.74 after that |
| `whole-network` with no events | 1.9 | Not run here |
