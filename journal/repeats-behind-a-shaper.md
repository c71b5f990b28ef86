# Repeats behind a shaper

**Problem.** `Cases.shaper_other_rates_starves_tips` has little slack. Its line of 3 Mbit/s was run 84 times: a tip that fills it for 2.6 s took up to 5.0 s, of the 5 that are allowed.

**Cause,** by captures. The kernel's shaper passes each reply whole, up to 175 ms after the last, and queues for 0.8 s. So the line seems fast, and each pause looks like a timeout.
At times half of what comes are second copies, and a tip's first reply stands for over a second behind those of old blocks.
The rule that a source answers in order holds only within one download, and during a reply.

**[The patch](repeats-behind-a-shaper.patch)** applies to 8bd32a72. An unanswered request is not repeated while only that source's earlier requests bring data, for 1 s at most.
It still times out, and may move to another source.

It is not merged, because it changes the timing of every download, and only the unit tests of `Download` have been run with it. Run the seeds, the crowds and the cases on lossy lines first.
Its new test has not been run without it.

| 42 clients on three cores; new tips in real time | Tips | Mean, s | p90 | Worst | `--lines`, seeds 0 to 239: downloads that are near their floor, in virtual time |
|---|---|---|---|---|---|
| Without it | 336 | 3.53 | 4.0 | 5.0 | 77.9% |
| The patch | 168 | 3.19 | 3.6 | 4.3 | 79.1% |
| Tried: an old block that yields withdraws what is overdue | 168 | 3.47 | 3.9 | 4.4 | |
| That, and a later timeout for old blocks | 168 | 3.50 | 4.0 | 4.6 | |
| That, for all blocks | 168 | 3.13 | 3.5 | 4.0 | 76.6%, with the later timeout alone: downloads left throttled relays later |
| The later timeout, only on lines that seem faster than 1 Gbit/s | 168 | 3.14 | 3.5 | 4.2 | 77.9%. It is a special case. |

The figures are of 1fae4fe9 and the few commits after it.
