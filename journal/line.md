# One controller for each line

**Problem.** Blocks were late on lines that users have: 12.6 s beside a throttled path to the nearest relay, up to 20 s under reordering of 80 ms, and 4.8 to 6.6 s behind a
queue that had just built up. One downlink had seven controllers, each tuned on the line that had shown its bug.

## The plan

| Step | What | What goes | State |
|---|---|---|---|
| 1 | `transfer::Line`, at the receiver | `Bucket`, the backoff, the bulk loop, `would_collide`, the hurrying of lanes | [A patch](line-step-1.patch) |
| 2 | One queue of credit for all bulk | The small windows, `Questions`, `Egress`'s classes, `FullLinks`, the lanes' ceiling and `share_line` | |
| 3 | Receivers count what arrived, and senders pace by that | `Uplink`, `UplinkProbe`, `LossMeter`, `RightOfWay`, `PathRace`, most of `Port` | |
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

It is not merged. Before it can be:

1. `Crowds.AnEntryThatDropsPacketsBreaksNoPromise` must pass. It fails with the patch, and passed with some earlier forms of it.
2. It can lock behind a policer that passes bursts of two. A model tester used the kernel's, at 800 packets a second and 40 ms: in 1 run of 8 all four blocks of 1.5 MB took 10.4 to 10.8 s and 4.8 copies,
   and with 0.5.0 in none. At 400 a second, blocks took 6.2 and 8.1 s in 1 run of 3. The likely cause is that the policer's cut still counts as own loss; judge that by a reply's first one or two places.
   With bursts of one, 0.5.0 had no block in 15 s in two runs, and the patch took 5.9 to 8.8 s.
3. The other crowds, the fixed seeds and the cases on shaped lines must be run with the patch. Fresh seeds of each family have not been compared with 0.5.0's.
4. Its three cases need ten runs each, and must be seen to fail without it. The bugs need their files, and the changelog its entry.

The patch's `line.h` has the rules. The figures for each, in virtual time, are from when it was added, and some include other rules:

| Rule | Without | With |
|---|---|---|
| A reordered reply gives only bounds, and its end waits for the rest | 26 downloads missed, in the table | None |
| Lag widens the window and the timeouts | Seed 7: 4.1 to 4.4 s | 3.0 to 3.3 s |
| Requests grow with the lag, since only answers pay for more | 6 Mbit/s, 0.8 s of growth: up to 5.0 s | 4.3 s |
| Suppliers rank by the time for the rest, and unknown ones are tried one at a time | Seed 94, with 0.5.0: 22 s | 2.3, 1.2, 1.3 s |
| A flood of lanes lowers the line's ceiling too | Sixteen shaped clients: 5.2 s, then a late block | 3.8 s, then 3.2 |
| Eight small blocks at most stand at a silent source or a neighbour | 211 blocks beside mute relays: over 5 s | 2.1 to 2.4 s |
| A refusal by an offerer holds for its other blocks | An overloaded pool needs a burst of 405 sends | 232 |
| A start that a policer has cut is no own loss (real time) | Bursts of two: 5.2 s, 5 copies | 4.1 s, 1.3 copies |

The step adds 20 lines more than it takes out of `src/`, so it does not meet the aim of a smaller transport.

| Tried | Why it lost |
|---|---|
| No ceiling of the lanes' own | The line's doubles within a block, and the next block's lanes flooded. `ShapedClients` and `HomeServer` failed. |
| A relay's measured rate in `PathEstimator` | Each announcement mixes the port's rate into that, so a throttled relay seemed fast at every block. |
| Ignoring the replies of a relay that another outpaces | No gain in the sweep. |
| Resting a supplier while its late replies come, and timing those | No gain in the sweep. |
| Counting every loss towards an overflow | An offerer's samples looked like one. Only replies that lose their end count. |
| Lag from the late reply to a repeat, or from a relay with a queue | Lossy catch-ups and overloaded ports were slower. |
| A mostly reordered reply bounds nothing from above | A slow line drew 2.5 copies. |

## What is left

- **Policers with small bursts** pass a burst for each request, so about 110 bursts a second, whatever their rate. The request must name a pace (step 3).
- **Uploads:** all relays throttled beside a sound neighbour is as late as before, and an uplink that its probe overrates is sent a copy for each relay (steps 3 and 4).
- **A throttled relay still pushes** the first train of each block, and mends its own losses (step 4).
- **Hedging** should become one rule of step 2: credit that no first request needs goes to a second holder of the oldest unanswered range. It would replace spares and `goes_twice`.
- **Stories with next to no slack,** which any change of timing can turn: `Crowds.AnEntryThatDropsPackets*` (the entry's port drops receipts for seconds, which is deadline-6),
  `Crowds.SmoothedAt150Percent`, `SmoothedAt300Percent` and `LongRunsOnAThinLine.*`. The first and the last turned several times during this step, and their passing shows no gain.
- `Source::link` keeps its old name. The comparison with the kernel's TCP has not been made.
