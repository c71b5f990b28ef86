# deadline-7: honest load below the ports' capacity makes clients late

**Found by** `overloaded_port` and the simulator's crowds, whose failing tests were switched off. Rank 3. **Open.**

**How it shows,** with `tessera-sim --crowd`:

| Port, load, seed | Goodput | Reach | Longest wait |
|---|---|---|---|
| `packets`, 0.7, 2 | 70% | 98.6% | 7.1 s |
| `smoothed`, 0.7, 6 | 61% | 71.1% | 29.6 s |
| `true`, 0.9, 2 | 84% | 86.4% | 8.2 s |
| `smoothed`, 1.5, 8 | 55% | 32.4% | 48 deliveries were still open after 61 s |
| `packets`, 3, 5; `smoothed`, 3, 9 | 47%; 49% | 17%; 19% | 110 s; 112 s |

**Could the ports have carried it?** The load counts only the bytes that clients lack. With `packets`, 0.7, 2 and `--sends`, the ports sent
656,000 datagrams of data, and sent or received about 190,000 polls, requests, statuses, notices and heartbeats. A port that counts packets is
thus at 0.9 of its capacity at a load of 0.7, and at 1.15 at a load of 0.9, which no order can carry. `tessera-plan capacity --port-packets-per-s`
called such ports sufficient, since it counted only data, requests and polls. It now counts statuses, notices, subscriptions and heartbeats too, and calls them
overloaded at 0.9 (`Plan.SmallDatagramsOverloadAPortThatHasRoomForTheBlocks`). The `true` ports at 0.9 have room.

**Cause** of the long waits: once a port is behind, the youngest wait behind each new block. The rest of an overtaken block passes with only an eighth of the port.

**Tried:** half of the port for that, and all of it. On `true` ports at 0.9, either raised the reach of seeds 2 and 3 from 78.7 and 95.8% to 93.0 and 99.0%.
Clients still waited up to 12.7 s, and a crowd of juniors could then take 2.5 s from older juniors, so it was taken out again.

**Tests.** `Crowds.SmoothedAt90PercentReachEveryone` and `PacketsAt300Percent`, expected to fail. Each still fails outright on a wrong answer.

**`SmoothedAt150Percent` and `SmoothedAt300Percent` do not show it.** They ask only for half of the goodput, and for recovery within 50 and 110 s. Further seeds on `smoothed` ports, at 88f8b515, meet that with next to no slack.

| Load, seeds | Goodput | Longest wait | Recovery |
|---|---|---|---|
| 1.5, 101 to 104 | 56 to 59% | 43 to 46 s | 47.8 to 49.7 s |
| 3, 101 to 103 | 52 to 54% | 89 to over 115 s, with two deliveries still open | 99 to 109.5 s |

**`SmoothedAt300Percent` had no slack.** At 52713099 its seed recovered after 107.5 s of 110, and four of eight others did not (10, 11, and 101 to 106). [deadline-5800](deadline-5800-overdue-requests-go-round.md) gave it 15 to 20 s.

## Where a full port's packets go

By traces of every packet, in virtual time. On ports that count packets, about 66% were data and 22% small: polls 8, requests and their statuses 8, heartbeats 4. The rest was unused.
The burst of notices and requests at each new block lost a few percent for one period. That cut the rate and ended the clean periods, so it never grew back: some ports stayed at 0.55 of their setting beside others at 0.70.

**Fix.** A period with less loss than the target now gains in proportion, as one with more loses. `Bottleneck.BriefBursts*` fails without that.

| Seconds to recover from a load of 1.5, with 50 allowed; one run each | `smoothed`, seeds 21, 22 | `packets`, 21 | A backlog of 3.5 s on `smoothed`, 21: the last client |
|---|---|---|---|
| Before | Never, never | 47.4 | 5.42 |
| **The fix** | 48.4, 48.8 | 43.0 | 5.19 |
| And each move must gain twice the last | 47.8, 47.4 | 42.7 | 5.08 |
| And in its place, a move goes by the queues that requests have met ([patch](deadline-7-fewer-moves.patch)) | 47.5, 47.9 | 42.5 | 5.08 |

Half of the moves are a download's fourth or later, since a poll's answer tells of the short queue for a new block. But the first cure lets a liar hold a request for 6 s, and the second cost a backlog on `true` ports 2 to 5 points of goodput.

| Also tried | Result |
|---|---|
| Small replies are charged as one or two full datagrams | No gain, and some relays cut themselves to 0.15 and stayed there. |
| A cut needs two lossy periods; a target of 4%; quicker cautious growth | `packets` gains 2 to 4 s, and `smoothed` nothing or loses. |
| A node with no mempool asks for no sketch on its forecast's word | A backlog gains 1 or 2 points. To do so only for old blocks was not built. |

**A backlog that needs 70% of the deadline** (`hijack-end --block-time 1.15`, seeds 1 and 2, before the fix) took 4.3 to 4.7 s on ports that count bytes, and 5.1 to 5.7 s on those that count packets.
There small packets take 0.9 s. Each returning client asks for 16 vouchers and subscribes 10 times, which is the next thing to cut.
