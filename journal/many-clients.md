# A relay with five to ten times the clients

**The problem.** Tables and budgets were constants chosen for 14,350 clients. At 16,384 subscribers a relay called itself crowded and its nodes
lost their forecasts. At most 32,768 tickets were senior, so at 71,000 most honest clients shared the gate's queue with any crowd.

Virtual runs are `tessera-lab run --virtual`. Real ones are `bench/scale/run 5241` and `push_bench` on an idle 32-core EPYC, old and new by turns, three times each.

[A later entry](relay-costs.md) halves the cost of an idle node, and makes the threads pay.

## The roofline

| Work | Floor | Measured, in real time | What lies between |
|---|---|---|---|
| An idle node, on two relays | 1.33 polls a second at 5.7 µs (`costs.h`): 7.6 µs a second | 12.1 core-seconds a run of 8,000 before, and 11.1 after: about 25 µs a second | 84% is the kernel's. At 5,000 polls a second a batch is five datagrams, so wake-ups lead the profile. Over a veth the sender also pays for the delivery. |
| Following, beyond that | 1.2 packets a second | 19.6 core-seconds before, and 7.4 after (see the stride, below) | A sketch has 8 bytes a transaction, and nearly every page needs a request. |
| A push of 50 KB | One copy, about 1.3 µs | 6.0 µs, or 8.1 with packing | The kernel's copy and pages |
| `slice-of-ten-times`, on seven cores | 1.2 s of the ports | 3.0 to 4.5 s before, and 2.9 to 4.5 after | Not traced. The relays used under one of those cores, and 35,800 clients had the rest. |

So an idle node costs a twelfth less, and not half: only fewer polls or larger batches can do that. A longer nap between batches was not tried, since pools time their uplinks by two polls.

## Upkeep rides on polls

A *rider* is an ordinary message appended to a poll. The fast path copies such a poll into a fixed queue, one for seniors and one for the rest, and the slow path opens it again.

| How a client learns that a relay takes riders | Verdict |
|---|---|
| A new type, tried beside the plain poll | Extra packets, and the gate and every carrier must know it. |
| A flag in the reply | Old clients refuse any other layout. |
| The reply's counter is a fold of the nonce (chosen) | No byte and no state. A relay that is rolled back costs one poll. A half-full queue withdraws the invitation, so it pushes back by the same rule. |

In virtual time, with 8,000 nodes on two relays, separate renewals fell from 2.84 a node and block to 0.01, and the relays' threads from 11.2 s to 10.7. In real time an idle node's part of the slow path fell from 2.4 s to 1.0.

Every relay is now polled within 4 s, also in a backlog. That and the riders left `--crowd hijack-end` where it was, at 89 to 91% over seeds 16 to 21, but its test's seed fell under 90.
The trace showed a hundredth of each slow port going to nearly empty reports of usage. Sending those less often there gave 90 to 92%.
Two seeds failed by the new timing: [deadline-36](bugs/deadline-36-probes-after-many-denials.md) and [neighbour-40](bugs/neighbour-40-stock-too-small-for-both-branches.md).

## Limits, and who is senior

`Limits` sizes the tables for 150,000 clients unless it is told otherwise. That costs the fast path 163 MB in place of 130. "Crowded" follows the polls that are counted.
So `scale/ten-times` keeps its forecasts, and its worst block fell from 2.18 s to 0.58 s (virtual, seed 31, every promise held). That run had the first form of the page pushes too.

| Counting seniors by | Verdict |
|---|---|
| Whole blocks | 16,500 on eight ports, however little they take. It remains the least count. |
| The mean that clients take | Reasoned out. The count would grow into a crowd until that filled the seniors' shared queue, and cost honest nodes 1.5 s a request. |
| The hungriest group among them (chosen) | It ends where a crowd begins, and falls within a quarter second of a herd. A crowd that has taken little for some blocks is senior when it strikes, for that long. |

Only unit tests show this rule. No run had a crowd beside 71,000 clients.

## Threads

Further readers sleep until a batch is full, since readers that all wait on one socket would shrink each other's batches. Their gain was not measured apart.

| Pushes, Gbit/s | By the loop itself | Through 1 thread | 2 | 4 |
|---|---|---|---|---|
| Packed once | 67 to 69 | 41 to 44 | 41 to 57 | 55 to 61 |
| Packed for each | 49 to 50 | 54 to 55 | 41 to 79 | 47 to 61 |

**Wrong guess:** that the copy into a batch would take 3 µs. The loop needs 5 to 9 µs of processor time for a push, probably because each line of the batch was last read by another core.
So the threads hold the loop's cost there, which pays only where a send costs more. These go to sockets that drop them; one through a veth and a shaper has been measured at 16 to 25 µs.
The next step is to hand over a reference to a stripe's shared datagrams, with no copy.

## Pushing a page's sketch

A page cost a list, two requests with their replies, and a report. Now the sketch comes with the list, and the report rides on a poll. A late report would make the recipe
carry the last page's transactions whole, so it names those of pages that were pushed. Beyond 1,800 followers pages come less often, down to one in 2 s.

| Virtual time, a block every 15 s | Requests and reports, a node and block | The relays' threads, s | Each block, ms |
|---|---|---|---|
| 8,000 nodes on two relays, 50 KB/s: before | 36.0 | 11.2 | 143, 153, 143 |
| With riders alone | 36.0 | 10.7 | 539, 152, 142 |
| With pushes | 5.9 | 5.1 | 142, 124, 380 |
| An eighth of the world, mixed fees, 100 KB/s: riders alone | 58.7 | 10.3 | 434, 384, 460, 466, 478 |
| With pushes | 27.7 | 8.3 | 329, 479, 351, 465, 333 |

**The stride.** The first form sent a sketch's slices with their mean size as the stride, which garbled every sketch of several slices. Clients mended that by asking, so only a tenth more bytes and the simulator showed it.
The real-time figures above are of that form. Its blocks took 168 to 457 ms with 8,000 followers, against 166 to 211 before, and that was not run again.

**Following a crowded relay** was tried and taken out. A backlog's ports were 85% useful in place of 90, and 51% where they count packets, whose test asks 60.

## Crowds at full size

In virtual time `ambush-modest` took 3.3 s before any of this (seed 4) and 3.8 s after (5231). `ambush-after-restart` took 3.6 and 3.7 s (5201, 5232). Every admitted node was in time, and the ports' floor is 2.3 s.
The 12 to 17 s of real runs did not show, so they probably came from a host whose cores the crowd, the clients and the relays had filled.

The other scenarios of `scenarios/flood/` ran once each at full size, in virtual time, with seed 7411 on fc71197d.

| Scenario | Longest wait that P2 counts, ms | Promises |
|---|---|---|
| `ambush` | 4,020 | Held |
| `calm` | 3,535 | Held |
| `crowd-first-large` | 3,730 | Held |
| `crowd-first` | 3,377 | Held |
| `crowd-modest` | 4,403 | Held |
| `crowd-on-one` | 3,710 | Held |
| `crowd-renewing` | 4,026 | Held |
| `crowd-trickling` | 3,298 | Held |
| `crowd` | 3,906 | Held |
| `every-kind-spoofed` | 3,552 | Held |
| `every-kind` | 3,545 | Held |
| `everywhere` | 3,696 | Held |
| `greedy-early` | 3,549 | Held |
| `greedy` | 3,696 | Held |
| `lanes-modest` | 4,337 | Held |
| `lanes` | 4,556 | Held |
| `late-calm` | 3,324 | Held |
| `newcomers` | 3,549 | Held |
| `peak` | 3,555 | Held |
| `restart-calm` | 5,169 | **P2 broken** |
| `restart` | 5,174 | **P2 broken** |
| `single-packets-pair` | 2,964 | Held |
| `single-packets` | 3,548 | Held |
| `sketches-calm` | 379 | Held |

The two misses are under [deadline-5](bugs/deadline-5-backlog.md).

`tessera-plan capacity` expects 3.3 s for the ambushes' herds, and 1.8 s for `ten-times` without forecasts, which took 1.6 to 2.2 s. It does not model forecasts.
