# deadline-1: a crowd makes admitted nodes late

**Found by** full-size runs of `scenarios/flood/`, repeated by a model tester. Rank 2. **Open:** see the last section.

**How it shows.** Beside 15,000 or 30,000 newcomers, admitted nodes wait up to 12.2 s for a block, nearly all
of them nodes that reach one relay. [The order of service](../order-of-service.md) has the runs.

**Traced** by logging each request's place, lane and turn, in `scenarios/flood/tenth/` on a busy machine and in the simulator.
The guess that honest nodes run into debt was not borne out at that size: 2 of 115,000 requests were served a place back.

**Fixed: newcomers passed seniors.** Requests for an overtaken block could pass all nodes, with 0.6 s of the port at once and an
eighth of it afterwards. A crowd always has such requests. In `ambush-modest` it had a whole port for 0.7 s at the start of the second
and third blocks, which took 4.7 s against 4.0 s for the first. It also used up the allowance by which a senior mends a loss without
queueing again. Now juniors pass only juniors, on an allowance of their own. It costs juniors nothing that seniors did not
already take. `Overtaken.*` failed before and pass. The full-size scenarios have not been run with it. At a tenth, with a load of
about 100 on 32 cores, `crowd-first-large` held (4.7 s). `ambush-modest` missed (7.1 s), in a run whose relays took up to 3 s to hold a block.

**Three more causes,** traced by what relay 0 sent to whom in
`tessera-sim --crowd herd --clients 140 --captive 0.1 --block-time 2.3 --load 0.46 --newcomers 300`, which took 6.7 to 7.1 s:

| Cause | Fix |
|---|---|
| Relays went on pushing the block to peers that held it. | See [deadline-2](deadline-2-corrupt-servers.md). |
| Juniors go by arrival while they fit in 0.5 s. As that queue drained, ever younger cohorts fitted, and newcomers took 0.6 s from nodes that had waited 3 s. Seniors had the same rule. | A request that has waited that long is passed by nobody younger. With these two, four seeds took 5.2 to 6.8 s. |
| Relay 0 served its elders for 2.2 s like any relay, and only then the nodes that have no other, for 1.8 s. Seniors are counted for blocks of 1.5 MB, so with 400 KB most elders were juniors, who were told only of their own short wait. | All for whom the ports have time are told of their whole queue, up to 2.5 s. With a limit of 1.5 s two seeds of four were late. |

**Cost.** In such a queue, a reply that is lost whole is asked for again up to 1.1 s later than before.

**Tried, and taken out again.** Counting seniors by the blocks' real size gave 5.0 and 5.3 s. Letting no newcomer's overtaken block pass an older junior
starves the youngest of an honest herd (`BusyPort.StarvesNobody`). Letting nodes with no choice go first was not built: a crowd would claim it against nodes that reach two relays.

**At full size in virtual time** both ambushes hold: see [the runs](../many-clients.md#crowds-at-full-size).
With seeds 7401 to 7403, `ambush-after-restart` took 3.9 s each time, and `ambush-modest` 3.5, 7.2 and 4.1 s. No node with only one relay was late.
The one late node had [another cause](deadline-50-repeats-left-standing.md).

**Tests.** `Crowds.NewcomersMakeNoAdmittedNodeLate` and `Serving.AJuniorWhoHasWaitedHalfASecondIsPassedByNoNewcomer`.

## In real time

A model tester ran `ambush-modest` on 32 idle cores, and admitted nodes waited 12 s. It was traced there by logging each request at each relay, and each thread's processor time.

**Why virtual time hides it.** There every thread has a core. In real time the herd alone takes 27 cores at its peak, and the crowd's polls take ten more, half of them in the relays.
The serving threads waited for a core two or three times as long as they ran, so the ports sent at 40 to 75% of their rate, and relays stalled for 60 to 400 ms.

**Why a little late became 12 s.** A node that meets such a stall asks again, and so runs into debt. An eighth of a block puts it behind newcomers, whose queue never ends.

| Seen in the trace | Fix |
|---|---|
| A node with one relay gave up requests that were only read late, and asked under new tokens. | It repeats them while the relay has lately told of a queue, and withdraws those that it moves. |
| Its first requests then went back for the debt of the later ones, and none was ever sent. | A first copy goes back only for a debt at other relays. |
| A node left a stalled relay, whose replies came after all. The second copies stood as a debt. | It withdraws a request whose bytes have nearly all come. |
| By the code, such a debt takes up to 35 s to drain, so it also costs the last few datagrams, and the next block. | A debt of under a block costs a first copy no place, and a small request may pass with it. |

For the runs below, the lab also gave the relays a niceness of -5 and the crowd's threads one of 10, since real ones share no cores with the clients. The scenario is unchanged, but this lightened one side of the attack:
the crowd sent 4.7 to 5.9 million datagrams where it had sent 8.6. It took 60 to 72 GB where it had taken 37. That is an easier test, so it was taken out again. Commit 2580e471 has it.

| `ambush-modest`, seed 4, one run each | Longest wait, s | Core-seconds that the host withheld |
|---|---|---|
| Before | 17.2: the end of the run | 8 |
| Early forms of the first two fixes | 17.2 | 111 |
| Those, and the seniors' threads at -5, with four choices for the others | 5.2, 7.1, 7.2, 12.2 | 48, 21, 25, 5 |
| All fixes, and the relays at -5 | 5.4 | 66 |

[With no change of niceness](../cost-of-the-fixes-0.5.0.md), all fixes left 5.8, 8.4 and 9.9 s. With everything, on seeds that were fixed beforehand:

| Longest wait, s | Seed 4 | 4801 | 4802 |
|---|---|---|---|
| `ambush-modest` | **5.9**, for 448 nodes and one block (133 withheld) | 4.8 (64) | 4.9 (33) |
| `ambush` | 4.3 | 3.7 | 4.3 |
| `ambush-after-restart` | 3.8 | 3.9 | 3.8 |
| `world-attack` | 1.6 | 1.5 | 1.3 |

**What is left.** The miss is within the lab's own lag of 1.7 s, but the other two runs have no slack either.
A relay spent as much on a crowd's polls and subscriptions as on serving. A niceness of 19 for their reader alone left the wait at 12 s.

**Cost.** A crowd that owes under a block keeps its place for the next, as one that owes nothing does.

**Tests.** `SentTwice.*`, `Serving.AFirstCopyKeepsItsPlace…`, `Downloading.ANodeWhoseOnlyRelayStalls…` and `Downloading.ARequestIsWithdrawnOnce…`.

## Shedding

A trace of two ports showed almost nothing sent to seniors in debt. The ports simply ran at 30 to 70% while seniors waited, and all 32 cores were busy.

| Fix | Cost |
|---|---|
| A port that idles beside a queue shows that the relay is short of processor time. The gate then takes 2,000 datagrams a second from the cohorts whose turn is not next, and drops the rest before their MAC. Offers and uploads are exempt. | Those nodes may be `stale` meanwhile, honest or not. A port that is slower than its setting also counts as a shortage. |
| Readers then nap for 10 ms between batches. | A pool's request may wait as much longer. |
| A thread tries the scheduler's lock ten times as often before it sleeps. | Spinning, if the holder has lost its core. |
| For 15 s after a shortage, seniors that owe under a block stay before the juniors, with an eighth of the port. | A senior crowd can take that from juniors. Without the condition, `Crowds.NewcomersMakeNoAdmittedNodeLate` failed. |

`--fast-cores` lets virtual time show it. With one relay, 34 nodes, 4,000 newcomers and 0.05 cores, the last node took 6.3 s before and 3.1 s after.

These are all the runs of that code, at full size in real time, on seeds that were fixed beforehand. The scenarios, the crowd and the priorities are unchanged.
Each has the longest wait in seconds, bold if a promise broke, and then the core-seconds that the host withheld. A star marks a run whose relays also put off the far cohorts' notices, and always kept debtors before juniors.

| | Seed 4 | 4801 | 4802 |
|---|---|---|---|
| `ambush-modest` | **6.4** (25); **15.5**\* (199) | **5.2** (30); **5.3**\* (52) | 4.9 (0); **5.6**\* (6) |
| `ambush` | **5.1**\* (161) | **5.4**\* (40) | 4.6 (0) |
| `ambush-after-restart` | **5.5**\* (72) | **5.05**\* (39) | 4.4\* (4) |
| `world-attack` | 4.4, void (32); **20.5**\*, void (75) | 1.8 (1) | 2.0 (1) |

The void runs got 91% and 82% of their flood, and in the second the swarm lagged by 5.7 s. With no shedding, seed 4 took 4.3 s and was void too (6).

| Tried on `ambush-modest`, seed 4 | Longest wait (withheld) |
|---|---|
| No change | 16.2 (51) |
| Only the debtors' place | 10.0 (2) |
| A first form of shedding, which spared requests; the same with a quarter of the port for the shed | 5.4 (22); 5.1 (11) |
| The same two, shedding requests too | 5.1 (16); 5.2 (4) |
| Shedding alone, which the rows below add to | 5.2 (9), 5.0 (2) |
| **N:** no notices for far cohorts. Putting them off instead failed `Crowds.PortsStayUsefulAfterAHijack`. | 5.2 (8), 5.2 (4) |
| Clients leave a long queue sooner; with N | 5.3 (16); 5.3 (4), 4.97 (2) |
| Readers nap and also serve, in four forms | 5.6 (12), 4.9 (16), 5.0 (6), 5.5 (36) |
| Four serving threads; with naps and N | 5.3 (18); 7.2 (15) |
| Naps and a tenth of the tries at the lock; naps, N and ten times the tries | 5.2 (36); 4.9 (30) |
| All fixes, and a long queue is told as longer still (seeds 4, 4801, 4802) | 5.5 (25), 5.8 (1), 4.8 (1) |

Only shedding is clearly beyond the noise. The naps halved the processor time of the juniors' readers.

**What is left.** With no crowd the herd takes 3.6 s, and 86 core-seconds a block, which is 2.7 s of the whole machine. The crowd's eight threads send as fast as they can on the same cores, whatever the relays drop.
And relay 0 often ends a second after the others: it gives about a second of its port to nodes that have a choice, beside the 1.85 s for those that have none.

**Tests.** `Shedding.*`, `GateTest.ThoseWhoAreShed…` and `VirtualLab.NewcomersDoNotTakeTheProcessorTime…`. `FullSize.AModestAmbushMakesNoAdmittedNodeLate` runs on request, and is expected to fail.

## Nodes with one relay

Each relay logged, ten times a second, to whom its port went, at full size in real time.

| Seen in `ambush-modest` | Fix | Cost |
|---|---|---|
| Relay 0 gave 0.8 to 1.2 s of its port to nodes with a choice. They are older, so they passed its queue, and were served before they could withdraw. | Behind 1.5 s of seniors, one that has asked other relays too lets others pass for 0.75 s. | A senior crowd that fills all of its relays can add that to each of its requests. |
| Nodes for whom a wave had no push were told last, so their queue showed late. | They are told first. | Pushes wait for those notices. |
| The waves of notices, most of them for the crowd, took over two cores for 1.5 s. | A node gets none while it is shed. | It learns of the block by a poll. |
| About 2,000 of the crowd are seniors, and take 0.4 to 0.6 s of the ports. | None | |

| Longest wait, s (withheld) | Seed 4 | 4801 | 4802 |
|---|---|---|---|
| `ambush-modest`, before | **5.2** (11), **5.4** (5), **5.3** (50) | 4.9 (3) | |
| `ambush-modest` | 4.7 | 4.6 (4) | 4.9 (2) |
| `ambush` | not run | 4.5 (7) | not run |
| `ambush-after-restart` | not run | 4.4 (10) | not run |

All runs had the logging, and three of the first row a profiler. The fixes were not timed apart. `world-attack` took 1.7 and 1.9 s with seed 4 before them, and was not run after.
The bug stays open: a tenth of a second is no slack, and the last three rows are of a calm host.

| Tried, and taken out again | Why |
|---|---|
| Seniors share a place for 2.5 s. | Later seniors then take too much from their elders, which a test forbids. |
| That, and seniors are counted with their framing. | 4.8 (33), **5.06** (37) and 4.5 (46) on the three seeds. It failed ten tests of the order. In the miss, relay 0 left a node's requests unanswered for 1.5 s, which was not traced. |
| A port makes up for stalls of 25 ms, in a larger send buffer. | No gain beyond the noise: 5.2 and 4.9 s against 5.06 and 4.9. |
| A node with one relay asks for all before any answer. | It broke the tests of silent relays. |
| Herds follow [the rules for a backlog](deadline-5-backlog.md). | 5.2 to 5.4 s |

**Tests.** `Serving.AnElderWhoHasAnotherRelay…`, `Feed.ANodeGetsNoNotice…` and `Feed.ANodeThatMustAsk…`.

## Juniors with a choice

With blocks of 400 KB most elders are juniors, and only a senior let others pass at a busy relay. So relay 0 served nodes with a choice for 1.5 s before any that had none. Now a timely junior does so too.
The newcomers' crowd, in virtual time on seeds 31 to 33, took 4.55, 5.01 and 4.80 s, for 5.25, 4.75 and 5.07 on a slightly older tree. That is still no slack.
To hold seniors back for juniors' requests too gave 4.28, 4.77 and 4.73, and failed `SentTwice.*`. A longer time to leave, or one for all nodes, gained nothing. To tell of a queue half as long again gained 0.15 s more, and was not tried on other crowds.

At a tenth of its size, `ambush-modest` takes 3.15 s in virtual time. In real time on four shared cores the run was void, and its profile flat: the swarm 39%, the fast paths about 17, validation 15, the slow paths' loops 11 and the fronts 7.
No function had 2%. So 3.5 s in real time is not shown, and the next step is a run on separate hosts.
