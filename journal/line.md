# One controller for each line

**Problem.** Blocks were late on lines that users have: 12.6 s beside a throttled path to the nearest relay, up to 20 s under reordering of 80 ms, and 4.8 to 6.6 s behind a
queue that had just built up. One downlink had seven controllers, each tuned on the line that had shown its bug.

## The plan

| Step | What | What goes | State |
|---|---|---|---|
| 1 | `transfer::Line`, at the receiver | `Bucket`, the backoff, the bulk loop, `would_collide`, the hurrying of lanes | Done |
| 2 | One queue of credit for all bulk | The small windows, `Questions`, `Egress`'s classes, `FullLinks`, the lanes' ceiling and `share_line` | |
| 3 | Receivers count what arrived, and senders pace by that | `Uplink`, `UplinkProbe`, `LossMeter`, `RightOfWay`, `PathRace`, most of `Port` | `RightOfWay` [is gone](bugs/deadline-6-slow-entry.md). So is `Uplink`'s count of lost pushes. [The lease goes by expected time](#the-lease-goes-by-expected-time). |
| 4 | One table of ways | Six detectors of a way that answers and carries nothing | |

## The yardstick

`tessera-sim --lines` draws one line for each seed, and times three blocks over it in virtual time. `src/lab/sim/lines.h` defines the floor.
Seeds under 1,000,000 are for tuning, and those from 1,000,000 on only for figures. The simulator has no TCP, so a neighbour by UDP stands in as the sound way beside throttled relays.

Seeds 1,000,000 to 1,000,299, with 0.5.0's transport and then with step 1. Times are in floors. *Near* is within twice the floor and a round trip. *Missed* counts blocks past P1 or P2 whose floor is under half of that.

| Lines | Blocks | Median | p99 | Near | Missed | Copies, median |
|---|---|---|---|---|---|---|
| down, all | 405 | 1.47, 1.30 | 71.06, 23.68 | 69.9%, 79.5% | 38, 0 | 1.17, 1.11 |
| down, clean | 84 | 1.01, 1.01 | 1.68, 1.68 | 100.0%, 100.0% | 0, 0 | 1.06, 1.07 |
| down, loss | 165 | 1.68, 1.51 | 93.64, 14.48 | 64.2%, 73.9% | 16, 0 | 1.23, 1.18 |
| down, reordering | 120 | 2.23, 1.60 | 132.05, 7.38 | 50.8%, 77.5% | 26, 0 | 1.32, 1.21 |
| down, shaper | 78 | 1.11, 1.11 | 36.58, 4.40 | 83.3%, 87.2% | 6, 0 | 1.11, 1.18 |
| down, policer | 39 | 4.57, 4.29 | 37.88, 42.32 | 17.9%, 20.5% | 3, 0 | 1.96, 1.81 |
| down, growing queue | 39 | 1.70, 1.34 | 4.48, 4.05 | 74.4%, 74.4% | 0, 0 | 1.42, 1.33 |
| down, rival | 45 | 1.68, 1.42 | 51.62, 4.04 | 75.6%, 77.8% | 3, 0 | 1.31, 1.31 |
| down, one throttled | 24 | 3.50, 1.58 | 55.59, 3.84 | 41.7%, 75.0% | 9, 0 | 1.16, 1.24 |
| down, all throttled | 33 | 4.25, 3.70 | 36.58, 7.38 | 12.1%, 27.3% | 9, 0 | 1.21, 1.34 |
| up, all | 495 | 1.18, 1.15 | 124.36, 124.24 | 72.7%, 80.4% | 64, 35 | 1.43, 1.38 |
| up, clean | 114 | 1.03, 1.03 | 1.32, 1.32 | 100.0%, 100.0% | 0, 0 | 1.07, 1.07 |
| up, loss | 180 | 1.38, 1.28 | 56.92, 56.48 | 67.2%, 78.3% | 27, 18 | 1.66, 1.58 |
| up, reordering | 135 | 2.22, 1.60 | 74.24, 56.48 | 48.1%, 69.6% | 36, 10 | 1.90, 1.82 |
| up, shaper | 81 | 1.05, 1.05 | 88.08, 87.54 | 74.1%, 74.1% | 11, 11 | 1.42, 2.12 |
| up, policer | 51 | 2.31, 2.05 | 65.62, 23.92 | 45.1%, 49.0% | 13, 9 | 1.67, 1.61 |
| up, growing queue | 51 | 1.82, 1.67 | 16.91, 17.47 | 64.7%, 72.5% | 12, 8 | 2.25, 2.15 |
| up, rival | 54 | 1.92, 1.57 | 18.59, 4.65 | 66.7%, 74.1% | 10, 1 | 1.72, 1.66 |
| up, one throttled | 48 | 1.99, 1.61 | 23.92, 23.92 | 64.6%, 79.2% | 8, 5 | 1.39, 1.29 |
| up, all throttled | 39 | 9.67, 9.62 | 214.64, 214.64 | 0.0%, 0.0% | 15, 15 | 1.09, 1.24 |

## Step 1

`line.h` has the rules. The figures for each, in virtual time, are from when it was added, and some include other rules:

| Rule | Without | With |
|---|---|---|
| A reordered reply gives only bounds, and its end waits for the rest | 26 downloads missed, in the table | None |
| Lag widens the window and the timeouts | Seed 7: 4.1 to 4.4 s | 3.0 to 3.3 s |
| Requests grow with the lag, since only answers pay for more | 6 Mbit/s, 0.8 s of growth: up to 5.0 s | 4.3 s |
| Suppliers rank by the time for the rest, and unknown ones are tried one at a time | Seed 94, with 0.5.0: 22 s | 2.3, 1.2, 1.3 s |
| A flood of lanes lowers the line's ceiling too | Sixteen shaped clients: 5.2 s, then a late block | 3.8 s, then 3.2 |
| Eight small blocks at most stand at a silent source or a neighbour | 211 blocks beside mute relays: over 5 s | 2.1 to 2.4 s |
| A refusal by an offerer holds for its other blocks | An overloaded pool needs a burst of 405 sends | 232 |
| Own loss is judged only before a datagram that came, among a reply's first five (real time) | Bursts of two: 1 run of 8 locked, at 10.4 s and 4.8 copies | Only a unit test; the runs were not repeated |

The step adds about as many lines as it takes out of `src/`, so it does not meet the aim of a smaller transport.
Of 400 fresh seeds (5,500,000 on) in each of the plain, `--neighbours` and `--pools` families, none failed before it or with it.

It cost `world-attack` at full size: three seeds went from 1,180, 980 and 985 ms to 1,041, 1,191 and 1,481, in virtual time, with the same medians and p99.
One cause was the loss of `would_collide`, which [is back](hedging.md). Another may be a ceiling that one overflow has set too low, and that is remembered. That was not traced.

| Tried | Why it lost |
|---|---|
| No ceiling of the lanes' own | The line's doubles within a block, and the next block's lanes flooded. `ShapedClients` and `HomeServer` failed. |
| A relay's measured rate in `PathEstimator` | Each announcement mixes the port's rate into that, so a throttled relay seemed fast at every block. |
| Ignoring the replies of a relay that another outpaces | No gain in the sweep. |
| Resting a supplier while its late replies come, and timing those | No gain in the sweep. |
| Counting every loss towards an overflow | An offerer's samples looked like one. Only replies that lose their end count. |
| Lag from the late reply to a repeat, or from a relay with a queue | Lossy catch-ups and overloaded ports were slower. |
| A mostly reordered reply bounds nothing from above | A slow line drew 2.5 copies. |

## Against the kernel's TCP

[Later runs](#tcp) have all six lines. At step 1, `bench/lines/run` had one, in real time with BBR, with three blocks, on a busy machine: 50 Mbit/s, 150 ms and 2% loss each way.

| | Median | Worst |
|---|---|---|
| Step 1, with 1.18 copies | 0.45 s | 0.56 s |
| TCP, on an open connection | 1.14 s | 1.91 s |

A download by TCP had 47.3 Mbit/s before a block, and 43.8 in the second after the next.

## Step 3

[The patch](line-step-3.patch) applies to ac69e52e, which has its wire field, `Request::spacing`. That field is gone again, and the patch is kept for its spacing.
Its quicker requests, its share of a wide uplink and deadline-414 were merged singly. Its races lost to [the next section](#the-lease-goes-by-expected-time).

| Part | What it does | Virtual time, for each of three blocks |
|---|---|---|
| Spacing | Where a burst for each request is too little, a relay's cache spaces the reply: 32 replies at most, for 30 ms each. | Seed 32: 8.0, 4.9, 4.9 s become 4.4, 3.1, 2.6. Seed 85: 2.1, 1.7, 1.7 become 1.5, 0.9, 0.5. |
| A relay asks a policed offerer 1,000 times a second | It needs no field, so older pools gain too. | Seed 106: 7.2, 7.3, 7.0 s become 3.3, 1.7, 1.9. |
| Races | While an upload is slow, each other path gets a sample, and one whose taker then asks far faster is served beside the holder. | Seed 45: 18 s become 2.6. Seed 226: 28 s become 4.8. |
| A wide uplink gives others one request's worth at first | Reordering and shapers make thin ones seem wide. | Seed 139: 4.8 copies become 1.4, and 3.4 s become 2.0. |
| A second supplier starts at four times the ceiling | It had no ceiling, and flooded a shaper anew. | `BehindABucket.AShaperDrawsFewCopies` passes, where it drew 2.25 copies. |
| No wariness after an overflow from far above | What came then says little. | Not measured by itself |
| deadline-414 | The limit is that of the largest block. | Its test passes. |

| Seeds 1 to 240, on which it was tuned; step 1, then an earlier form of the patch | Median | p99 | Near | Missed |
|---|---|---|---|---|
| down | 1.37, 1.33 | 23.5, 13.3 | 79.0%, 79.3% | 1, 0 |
| up | 1.26, 1.28 | 41.3, 9.8 | 75.0%, 76.5% | 29, 19 |

As a whole it failed three of 1,041 stories and seeds. The first was probably for want of a bound on refusals. The false gap has not shown with the merged parts, and was never traced.

1. `SmallCrowd.MoreThanThePortsCarry*`: a pool sends 2,863 refusals too many, probably for the 1,000 requests a second. And [a client is `fresh` for 0.4 s too long](bugs/client-1904-late-notice-looks-new.md), which has since been mended.
2. `Gaps.ANeighbourThatNeedsLongForEachBlockIsWaitedFor` reports a false gap.
3. `LongRunsOnAThinLine.*` has 548 late deliveries, where its mark allows 200.

Its unit tests have not been built, nor has it run on real processes. It adds about 200 lines to `src/`.

| Tried | Why it lost |
|---|---|
| A race only beside a live holder, judged by that one's rate | Where all relays are throttled the lease flaps, and seeds 64 and 183 took 12 to 28 s. |
| Judged only by all relays' rate since the start | A dead first holder made equal paths race each other (`HeldLease.ReplayedRequests*`). |
| The slow start of a second supplier alone, at each change from the suspect | It mended the shaper's story, and turned `ThrottledWay.ToTheNearestRelay*` red. The false gap showed too, so that is of this part or of ac69e52e itself. |
| No more than one request's worth for others, ever | At 47% loss a pool missed P1. |
| A port's target loss of 3.5%, for 2% | Crowds on ports that count packets gained 0 to 2 points, and smoothed ones none. |

`Uplink` was read for its deletion. Counts from receivers would move its book of replies to them, but not tell a server's line from eight shaped clients, which all lose at once. That takes the place of the loss, as now.

## A second supplier

A change of supplier lifts the ceiling, so each block can flood a shaper anew: `BehindABucket.AShaperDrawsFewCopies` drew 2.10 copies, and allows 2.
With [this patch](line-second-supplier.patch), of 77e70f66, the next supplier starts at eight times the ceiling, and the story passes. So it does at 4 and 16.
Tying that to a change from the suspect was wrong, since the overflow may be noticed only after the change.
Another mend of the story was merged instead. With this one, an overflow slows the start of other suppliers for a minute, and its cost to `world-attack` has not been measured.

## The lease goes by expected time

A holder had to keep up a share of the uplink's measured rate. Where that measure was too high, every relay had the lease in turn. Where it was of a throttled path, nobody else got a byte.
Now the holder's rate is measured, and another path takes over only if it should finish sooner. `uploads.h` has the rules. The shares and the turns are gone, but the file has grown by over 100 lines.

Seeds 2,000,000 to 2,000,999, in virtual time and in floors, with 63fea618 and then with this, the quicker requests and others' changes of that day. Downloads were not the aim.

| Lines | Blocks | Median | p99 | Near | Missed | Copies, median |
|---|---|---|---|---|---|---|
| down, all | 1,461 | 1.27, 1.26 | 15.1, 12.8 | 81.6%, 81.9% | 37, 29 | 1.14, 1.14 |
| up, all | 1,539 | 1.15, 1.13 | 52.2, 14.0 | 78.7%, 82.7% | 89, 41 | 1.75, 1.71 |
| up, shaper | 285 | 1.17, 1.13 | 69.2, 6.7 | 78.2%, 87.0% | 14, 0 | 2.58, 1.95 |
| up, policer | 183 | 2.85, 2.50 | 41.1, 28.0 | 39.9%, 47.5% | 41, 33 | 2.02, 2.34 |
| up, growing queue | 204 | 1.44, 1.44 | 25.6, 27.3 | 69.1%, 70.6% | 23, 26 | 3.01, 2.67 |
| up, one throttled | 141 | 1.56, 1.53 | 30.3, 10.4 | 72.3%, 74.5% | 9, 6 | 3.10, 2.49 |
| up, all throttled | 87 | 12.06, 3.03 | 193.3, 12.2 | 27.6%, 40.2% | 39, 4 | 1.17, 1.63 |

Five uploads of those got much slower, four of them behind a growing queue. Seed 2,000,933's first block took over 40 s, for 18.
Of 400 fresh seeds (6,100,000 on) in each of the plain, `--neighbours` and `--pools` families, none failed.

| Rule; on seeds 0 to 239, which were for tuning | Without | With |
|---|---|---|
| A neighbour is served aside | Seed 45: 16 to 18 s | 2.6 s |
| A wide uplink gives others only 400 KB beside a holder | Seed 139: 4.8 copies | 2.7 |
| A relay asks an offerer up to 1,000 times a second | Seed 106: 7.3 s | 2.3 to 3.3 s |
| Refusals are bounded | An overloaded pool sent a burst of 3,600 | Within its bound of 400 |

| Tried | Why it lost |
|---|---|
| Believing the rate at which a relay asks after its sample | It asks as if the path were fast until it has timed a whole train, and a shaper's credit passes that. `shaped_upload_is_late` took up to 8.9 s. |
| A slow start for the neighbour, or a lead of under a second | Uploads beside a growing queue stayed on the throttled paths. |
| A second chance for the neighbour | One that only seems fast then made a thin uplink late. |
| Longer patience once a holder has turned out only late | Seed 2,000,933 gained, four others lost, and as many blocks missed. |

## What each deletion costs

The rules of this table, but for the two that were tried by themselves, were switched off together for 1,440 stories and unit tests, without the large crowds and the fixed seeds. Twenty failed, and those were run again for each rule or group.

| Without | What fails | Outcome |
|---|---|---|
| `Uplink`'s count of lost pushes | Its unit test | [Deleted](bugs/deadline-22-shaped-clients-slow-their-server.md) |
| The uploads' `crowded`, and the cancelling of an old sample | Nothing | Deleted |
| `Uplink`'s openings (by itself) | Twenty shaped clients at 0.2 s cut their server to 8 Mbit/s, and are late. | Kept |
| All of `Uplink`'s cuts (by itself) | A home server sends 3.6 copies, for 1.2. | Kept |
| `PathRace` | No story, but all four cases of a bad mesh path: 3 s or over 8, for 2 | Kept |
| `Questions`' turns for silent holders | `Anchors.WhenNobodyAnswers*`, and `LossyStart.TwoDozen*` | Kept. `Egress` bounds a client too, but less tightly, and no relay. |
| `Egress`'s tokens for requests, its loan for questions, its part for carriers | A unit test for each of the first two; `OneWayInMany.*` and a seed for the third | Kept |
| The header reader's thin mode | `NoCheckpoint.SoDoReplies*` | Kept |
| `FullLinks`, `demote_disputed`, `barren`, `kMostAtOnce`, the lease's grace | Nothing by themselves. With all off, `LongRuns.ComeFromANeighbour*` and `SwallowedUploads.*` fail. | Candidates, once the cases of catching up have been run without them |
| The leap, the refund, abandoned requests, a neighbour's least rate | Only `LongRunsOnAThinLine.*`, which then had no slack | Likewise |

`UplinkProbe`, `LossMeter`, `Port` and the six detectors were not switched off. A blind push has no other measure than the probe.
So the plan's 2,000 lines are not there to be had by deletion: each large part needs a replacement, and a count from the receiver needs a field that released servers and pools would not parse.

## Against the aims, at 8bd32a72

**The aims are missed, but for the sweep's median and most of the comparison with TCP.**

| Aim | Result | Met |
|---|---|---|
| A median within 1.2 floors | 1.17, for 8be38202's 1.30. Downloads alone have 1.25. | Yes |
| 99% near the floor | 82.4%, for 70.9% | No |
| No deadline missed where the floor is under half of it | 127 of 6,000 blocks, for 709 | No |
| No slower than TCP on clean lines | As fast or faster on all four | Yes |
| Twice as fast at 2% loss and 150 ms | 1.6 to 2.9 times at 50 Mbit/s, and 1.2 to 1.3 at 20 | No |
| 1.3 copies at most | 1.07 to 1.14 in those downloads. In the sweep the median is 1.14 down and 1.63 up. | Only down |
| A TCP flow has its rate back within a second | At least 93% of it in 16 runs of 18, and 78% in two | Probably |
| The three cases of a throttled relay, reordering and a growing queue pass | They do. | Yes |
| Eight `deadline-*` bugs are closed | Three of 8be38202's sixteen: 22, 222 and 414. Seventeen were open at that commit. | No |
| `src/` loses 2,000 lines | `transfer/fetch` alone has gained 394. | No |
| Hidden facts have real fields | The three headers are gone. | Yes |
| A liar slows only itself | Stories cover some lies. A neighbour that is served aside can take a third of a thin uplink. | No |
| No worse at full size, and 20,000 seeds of each family | Not measured here. Of 300 fresh seeds (7,100,000 on) in each of three families, none failed at b4aaf2b2. | Unknown |

### The sweep

`tessera-sim --lines --seed 3000000 --count 2000`, in virtual time. Nothing was tuned on these seeds, and each ran once.
8be38202 has no sweep, so 8517a891, which only adds it, was applied to that commit. The draws and floors are the same, but its simulator is the older one.
Each cell has 8be38202 and then 8bd32a72. A block that has not come after 40 s counts as 40 s: 73 did so, and now 2.

| Lines | Blocks | Median | p99 | Near | Missed | Copies, median |
|---|---|---|---|---|---|---|
| down, all | 3,048 | 1.51, 1.25 | 105.81, 19.08 | 67.6%, 81.2% | 397, 55 | 1.17, 1.14 |
| down, clean | 657 | 1.01, 1.02 | 2.25, 2.25 | 100.0%, 100.0% | 0, 0 | 1.06, 1.06 |
| down, loss | 1,071 | 1.74, 1.50 | 122.80, 22.66 | 61.8%, 74.3% | 157, 32 | 1.23, 1.21 |
| down, reordering | 780 | 3.22, 1.57 | 138.90, 26.79 | 37.9%, 77.6% | 235, 26 | 1.30, 1.24 |
| down, shaper | 528 | 1.32, 1.15 | 119.38, 6.76 | 76.1%, 86.9% | 55, 2 | 1.16, 1.15 |
| down, policer | 402 | 4.03, 3.25 | 105.86, 36.93 | 30.8%, 38.6% | 85, 44 | 1.82, 1.77 |
| down, growing queue | 384 | 1.95, 1.70 | 45.56, 19.08 | 54.2%, 65.9% | 57, 37 | 1.38, 1.34 |
| down, rival | 396 | 1.92, 1.60 | 49.25, 11.16 | 58.6%, 68.2% | 39, 3 | 1.33, 1.33 |
| down, one throttled | 207 | 3.70, 1.84 | 120.22, 12.61 | 36.2%, 65.7% | 74, 5 | 1.32, 1.34 |
| down, all throttled | 183 | 3.98, 2.42 | 138.39, 42.90 | 22.4%, 53.0% | 81, 7 | 1.13, 1.28 |
| up, all | 2,952 | 1.14, 1.10 | 84.14, 11.39 | 74.4%, 83.6% | 312, 72 | 1.73, 1.63 |
| up, clean | 639 | 1.03, 1.03 | 1.43, 1.43 | 100.0%, 100.0% | 0, 0 | 1.10, 1.11 |
| up, loss | 993 | 1.34, 1.27 | 82.40, 12.60 | 68.7%, 78.7% | 127, 43 | 1.75, 1.66 |
| up, reordering | 705 | 1.88, 1.45 | 104.52, 14.28 | 55.5%, 77.9% | 142, 24 | 2.04, 1.96 |
| up, shaper | 582 | 1.27, 1.21 | 114.77, 8.02 | 72.2%, 79.4% | 63, 17 | 2.25, 1.88 |
| up, policer | 366 | 2.73, 1.91 | 81.71, 21.96 | 39.3%, 56.0% | 99, 36 | 2.11, 1.80 |
| up, growing queue | 342 | 1.11, 1.06 | 23.66, 7.16 | 69.6%, 81.6% | 41, 25 | 3.20, 2.96 |
| up, rival | 387 | 1.88, 1.67 | 84.14, 10.15 | 62.3%, 71.6% | 31, 9 | 2.03, 1.87 |
| up, one throttled | 201 | 1.58, 1.57 | 116.05, 7.79 | 71.1%, 77.6% | 20, 4 | 3.16, 3.16 |
| up, all throttled | 180 | 14.53, 3.24 | 201.45, 17.28 | 14.4%, 37.8% | 89, 18 | 1.15, 1.48 |

301 lines take under half of the time that they took, and 3 over twice as much, counting only differences of over a second. Those are seeds 3,000,834, 3,000,894 and 3,001,571.

### TCP

The six lines of `bench/lines/run`, in real time, with BBR. Each ran three times, with five blocks of 1.5 MB by turns with TCP on an open connection.
They had three cores of a machine whose load was 13 to 65, and not an idle one. Tessera's times hardly varied, and TCP's did under loss.

| Mbit/s, round trip, loss each way | Tessera's medians, s | Its worst | TCP's medians | Its worst | Copies |
|---|---|---|---|---|---|
| 5, 20 ms, none | 2.51 | 2.52 | 2.52 | 2.53 | 1.08 |
| 20, 20 ms, none | 0.62 to 0.63 | 0.63 | 0.65 to 0.66 | 0.68 | 1.07 |
| 50, 60 ms, none | 0.29 to 0.30 | 0.31 | 0.34 to 0.35 | 0.59 | 1.07 |
| 50, 150 ms, none | 0.42 | 0.43 | 0.71 to 0.72 | 1.28 | 1.07 |
| 20, 150 ms, 2% | 0.82 | 0.98 | 1.01 to 1.03 | 2.24 | 1.11 |
| 50, 150 ms, 2% | 0.43 to 0.44 | 0.75 | 0.69 to 1.29 | 2.65 | 1.11 to 1.14 |

The rival had 15 of 19 Mbit/s a second after the block in two runs at 20 Mbit/s and 20 ms. In the third it had 15 *before* the block, so that dip may be BBR's own probe of the round trip. That was not checked.

### What stands in the way

- **Policers** are in 80 of the 127 misses. One passes a burst for each request, and only a sender that paces can mend that: [deadline-2800](bugs/deadline-2800-small-bursts.md).
- **Growing queues** are in 62, some of them the same. A request is given up before its late reply can be timed: [deadline-4001](bugs/deadline-4001-sound-way-never-measured.md) and [deadline-4002](bugs/deadline-4002-upload-behind-growing-queue.md).
- **Throttled ways** are found by trying them in turn, which costs round trips that the floor does not have: [deadline-4003](bugs/deadline-4003-thin-uplink-stays-on-policed-path.md).
- **An uplink's probe cannot tell a wide line from saved credit or reordering.** So a sound path beside policed ones and a shaped uplink pull opposite ways: [deadline-4000](bugs/deadline-4000-wide-uplink-kept-from-sound-path.md).
- **Twice BBR's speed is out of reach at 20 Mbit/s.** Half of its time is 0.51 s, and the bytes alone need 0.6. At 50 Mbit/s its better medians would ask for 0.35 s, where the bytes and a round trip need 0.39.
- **A wide uplink sends copies on purpose,** so that no one relay is waited for.

## What is left

- **Marked cases,** in real time on a busy machine:

| Bug | Runs that passed | What stands in the way |
|---|---|---|
| deadline-14 | 8 of 8 | `LateThrottle.*`: relays would have to share parts of a body. |
| deadline-202 | 4 of 6, and 7 of 8 before | Under load a block takes 2.8 s for 2.2, which is one more round trip. An offerer gets no spare request. |
| deadline-221 | 13 of 13 | Nothing was mended, and TCP's timeouts are its cause, so it keeps its mark. |
| deadline-223 | 12 of 13 | Nothing shows a new client that its line is lossy. |
| deadline-383 | 12 of 13 | Not traced |

- **Steps 2 and 4** have not been begun. A throttled relay still pushes the first train of each block.
- **Nobody reads `AskStripe::lost`** any more. It can go with the next change of that message.
- `Source::link` keeps its old name.
