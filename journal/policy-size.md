# How large the policy code is

The code that is counted here has since been replaced by [standing requests](standing-requests.md) and [one send budget](send-budget.md).

The aim was less code than 0.1.0 (81be4b9), and under half as many tuned constants. **Both are missed, in
every part.**

## Method

*Lines* are those of the files below that are neither blank, comment nor preprocessor line. A *named*
constant is a `constexpr k…` whose value has a numeral in it, limits on memory included. A *bare* one is any
other numeral but 0 and 1, each time that it occurs. Other entries counted in other ways.
`scripts/policy-size [COMMIT]` counts the lines.

| Lines | 0.1.0 | 0.2.0 | With standing requests |
|---|---|---|---|
| The four parts | 2,529 | 3,851 | 4,554 |
| Besides: send queues and pacers | 178 | 300 | 702 |

The last column misses the aim of 2,500. It includes `Assembly`, `Egress` and `Questions`, whose jobs the listed files
once did. In the rest of this entry, "now" is just before 0.2.0.

| Part | Files in 0.1.0 | Files now |
|---|---|---|
| Order of service | seniority, scheduler, hush, generations, shares | seniority, scheduler, order, shares |
| Which source to ask | download*, link, source, fetcher | The same, and path_estimator |
| Uploads | uploads, submission, gauge | uploads, upload_queue, submission, submitter, uplink_probe, the takers, metered_outbox |
| Tracking | tracker | tracker, block_table, header_sync, header_reader, holder, retry, catch_up_window |

| Part | Lines, 0.1.0 → now | Named constants | Bare ones |
|---|---|---|---|
| Order of service | 516 → 527 | 44 → 26 | 26 → 21 |
| Which source to ask | 963 → 1,292 | 36 → 46 | 61 → 68 |
| Uploads | 642 → 1,025 | 37 → 30 | 19 → 24 |
| Tracking | 408 → 996 | 10 → 14 | 12 → 17 |
| All | 2,529 → 3,840 | 127 → 116 | 118 → 130 |

Uploads and tracking do more than they did: neighbours as takers and holders, runs of blocks, pipelined header
reads, rations for liars, the order of rivals, and whole small blocks (whose codec has 70 more lines). The
method cannot separate those from the rules that they are woven into.

## What could go from the uploads

Each special case was switched off by itself, against 121 stories of submissions and links.

| Switched off | Stories that then failed | Outcome |
|---|---|---|
| The lease on credit | One: transactions sent ahead no longer made way | Deleted. They now wait 0.4 s after a block's last datagram. |
| Calm offers during an upload; waits that grow by a margin | One; none | Both replaced by `Retry`, the rule for headers and descriptions |
| The second push after a cut | Five | Kept |
| No push without room in the queue | One | Kept |
| A slow holder lets the others try first | One | Kept |
| Doubling leeway, least loss first, a wide uplink's lead and its order of pushes, an offer after a new pass, carriers' slower widening, word of a queue, a poll after silence, taking a lease back | None | Kept. Each is for a case that these stories do not time, and the 100,000 seeds that would clear it were not run. |

The last row is where to go on: each needs a story, or should go. In tracking, relays and neighbours now share one
rule for which descriptions count, and the header reader has one timeout where it had two.

A special case can cost more than it mends. One that held a reply back while the uplink's queue was nearly full, to
save two datagrams at 1 Mbit/s, made a 5 Mbit/s pool take 3.41 s for a block in place of 2.86 s (medians of 40
simulated draws). No story had a limit that tight; one has now.
