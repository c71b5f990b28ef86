# The simulator, and what it found

The mends below that send a poll or a request twice have since been replaced by [one send budget](send-budget.md).

## The problem

The promises must hold when faults overlap at awkward moments. A rehearsal on real processes takes
tens of seconds and cannot be repeated exactly. The simulator runs the production fast path, slow
path, store and client in virtual time. Its checker was written from the promises, before the slow
path and the client existed.

## Choices

**Faults are state, not a plan.** The checker asks the machines and the network's taps what is true
now, and keeps for each condition the time since which it has held. A deadline is the latest of
those times plus the allowance. So faults can overlap in any way, and a hand-written story gets the
same checker as a seed.

**Liars are honest code behind a tap.** A tap that knows the session's secret alters a message and
seals it again. The lie then carries the right tokens and nonces. The protocol fuzzer works the same
way. That makes it deep but slow: 22,000 runs in 7 minutes on 4 busy cores under ASan, and no finding.

**Real signatures.** A seed costs about 40 ms of CPU: 45% in libsodium, 17% in libsecp256k1. Verdicts
on signatures are shared within a run. Faking them would save about half, but the code under test
would no longer be the product.

**Aimed faults.** With faults at uniform times, 1,000 seeds never reached the case that the restart
rule exists for. Half of the faults now start within 300 ms of a block, and one run in seven keeps
the other relays from a block and then harms the disk of the relay that has it. Even then, taking
out the distrust of an empty disk went unnoticed in 2,000 seeds, until the draw also cut off exactly
the peers that remembered. The mutation check is what showed that the draws were too weak.

## Faults in the product

Unless it says otherwise, each is fixed and has a story in `tests/attacks/`.

| Fault | Promise | Found by |
|---|---|---|
| A fast path answers for 1.5 s after its slow path dies, and a reply proved freshness for 4 s: 5.5 s in all. It now proves 3.4 s. | P8 | seeds, story |
| A client that held the newest block said `fresh` while its tip still waited for ancestors. | P8 | story |
| An overdue tip was timed from when its header connected, or for each relay apart if the clock made it early. | P8 | seeds |
| A new client wanted only the first tip that it heard of. If that block was withheld, it had no tip. | P2 | seeds |
| Pages of headers that arrived out of order were dropped, at a round trip each. | P2 | seeds |
| A join with a spoiled cookie was tried twelve times, for 7 s. | P2 | seeds |
| Heartbeats forgave a near peer's unanswered requests, so a far peer that worked was never asked. | P1 | 1 seed in 30,000 |
| Duplicated datagrams counted as late ones and took a timeout to 0.8 s, which a lost push then waited for. (No story of its own.) | P1 | 1 seed in 30,000 |
| A false description of a huge block took a client's whole link. | P2 | seeds |
| A false description that made a little progress was never compared with another. | P2 | 1 seed in 5,000 |
| A restarted relay kept waiting for a tip that its peer had since lost. | P4 | 1 seed in 8,000 |
| After an outage, one lost poll cost a submitting node a second of its two. | P1 | 1 seed in 20,000 |
| A node whose port had changed kept a dead pass at the relays that it polls less, and they dropped its offers. | P1 | 3 seeds in 54,000 |
| A hundred submissions at once filled a slow uplink with their repeats. | P8 | 1 seed in 54,000 |
| After a lying relay gave a false size, second opinions on a block had backed off to 5 s, and one was lost. Capping the wait at 1.4 s passes the seed, but asks 21 times in 30 s instead of 5, which overloaded relays cannot afford. The wait now stays short only once a relay has answered `absent`, which a full port never causes. | P2 | 2 seeds in 100,000 |
| A pool overran its own thin uplink while relays swallowed its uploads. See [uplink.md](uplink.md). | P1 | seed 3064497 |
| After a change of port, three lost polls and then a wait for the next offer took a submitter's 2 s. It now repeats polls sooner, and offers as soon as it has a new pass. | P1 | seed 4009508 |
| One tampered datagram made a client drop the only relay that could give it a block. The download was forgotten after 10 s, and restarted later still. | P2 | a lab mixture, then seed 5006529 |
| Replayed cookies each called for a join and a hello at once, which filled a thin link. | P1 | 2 seeds in 200,000 |
| When a long delay ended, the heartbeats that it had held displaced the new ones, and two relays did not hear each other for as long again. (No story of its own.) | P4 | seed 8160729 |
| After one stall, a relay left a submitter unasked for up to 5.6 s. | P1 | seed 9098070 |
| On an unmeasured uplink the turn went round relays that had been sent nothing yet. | P1 | seed 10088736 |
| Blocks from clients counted as progress towards the tip of a dead peer. | P4 | seed 9029912 |
| Five polls in a row to a client's only relay were lost. The third and fourth now go out twice. | P8 | seed 10026856 |
| After a change of port or a cut, a submitter waited for its next poll and then made a bare offer, and the relay began the body again. See below. | P1 | seed 20099450 |
| Near relays that lacked a block were asked in turn. With seven of them, the far one that had it was not asked in time. | P2 | a near miss, then a story |
| Probes for a false size, or for a withheld tip, followed each other without a gap. A download that needed the whole window never began, so one liar could stop a 1.5 MB block on a fast link. | P2 | seeds 31132812, 31295368 |
| The pause between two blind pushes was measured as a link of 0.25 Mbit/s, and jitter kept the short replies from correcting it. (Tested in `tests/core/transfer/`.) | P1 | seed 31046158 |
| A wide uplink answered every copy of a replayed request, through a queue without a bound. | P1 | seed 23083331 |
| False sizes for several blocks, each renewed by a few true bytes, kept a far client's link from the true ones. | P2 | seed 27014527 |
| A relay asks twice for a lost piece, but the submitter refused the second request. | P1 | seed 27021787 |
| Two restarts with no block between them and the clock set back made `seq` fall. | P4 | reading the code; no seed had found it |

No seed found a wrong answer (an invalid block served, a saved block lost, a tip moved back). Every
finding but the last was a missed deadline or a late `stale`.

The first fix for the third fault added a second kind of debt for early headers. The next seeds
showed the same fault for unconnected ones, and one list of debts then replaced both.

**A new port or a cut.** One submitter and one relay, 280 ms apart with 5% loss each way; blocks of
4, 20 and 190 KB; pools and nodes; 1,900 trials for each fault:

| Change | Late after a new port | Late after a cut | A node's 20 KB after a cut, median |
|---|---|---|---|
| None | 48 | 6 | 1.18 s |
| Poll when an offer gets no answer; the relay keeps what it has | 13 | 8 | 1.18 s |
| And push once more | 4 | 1 | 0.64 s |

Polling after only a round trip and 40 ms changed 28 of 96 runs without faults, because an offer
waits behind its own push on a thin uplink. With a margin of 150 ms it changed two, each after a loss.

## Long runs

| Seeds | Commit | Failed |
|---|---|---|
| 2,000,000 to 2,099,999 | 9b5884e | 3. Two were the second opinion above. In 2048890 the simulator let datagrams past a later fault on the same path. |
| 7,000,000 to 7,099,999 | 4d0899c | 0 |
| 200,000 from 8,000,000 up | 4d0899c | 4: replayed cookies (two), delayed heartbeats, and one of the checker's |
| 9,000,000 to 9,099,999 | just before 5485a01 | 2 |
| 10,000,000 to 10,099,999 | 5485a01 | 2 |
| 20,000,000 to 20,099,999 | acf3c84 | 1: the new port |
| 21,000,000 to 21,189,999 | 85cf6a7 | 0, and 6 near misses |
| 22,000,000 to 22,039,999 | bd77e25 | 0, and 1 near miss |
| Of 30,000,000 to 31,399,999, the 2% with eight relays or large blocks | bd77e25 | 3: probes (two) and blind pushes; and 4 near misses |
| 23,000,000 to 23,139,999 | 611a315 and the margin above | 4: replayed requests, two of the checker's, and a simulated liar that crashed; and 4 near misses |
| 24,000,000 to 24,099,999 | c3d24de | 3, all the checker's; two came from a mistake in that commit |
| Under 10,000 from 25,000,000 up | 29a91bd | 0; stopped to mend that mistake |
| 26,000,000 to 26,079,999 | bafef11 | 0; stopped for the next commit |
| 27,000,000 to 27,099,999 | 8d3bea2 | 2: several false sizes, and the refused second request. One more never ended. |
| 29,000,000 to 29,099,999 | d2f33b7 | 0, but this commit fails the three seeds of the next run too |
| 28,000,000 to 28,099,999 | 126b237 | 3: a block that a start found damaged was not fetched again until asked for, and two listed below |
| 32,000,000 to 32,099,999 | 705b8ac | 0, but this commit still fails those two |

A clean run of 100,000 says little about faults that come once in 50,000: another run has always
found more. Two cheaper ways found the worst ones:

- **Near misses.** From 21,010,000 to 24,099,999, and in the 2%, a scratch build cut the deadlines of
  P1 and P2 by a fifth, and what it flagged was run again with the true ones.
- **Only the rare draws.** Eight relays and large blocks are 1% of the seeds each, though they are
  the normal case in service. Those seeds failed about once in 9,000.

At 5485a01, all 80 harsh lab mixtures and 10 new ones held every promise, in one run each on quiet
8-core machines. An earlier build at the lowest priority on a busy machine missed P1 or P2 in 8 of them.

These seeds are not mended:

| Seed | Promise | What happens |
|---|---|---|
| 28054907 | P1 | A node's large block is slow to reach a far, lossy relay, which then dies. The next relay is refused until that one's turn has run out. |
| 28077214 | P1 | A node submits as it starts. Its welcome and two polls are lost, at a round trip of 0.3 s. |
| 27085096 | none | It never ends, and fills the memory: run long ranges under `ulimit -v`. Two attackers each answer every datagram with a replay, and the answers to those multiply. A cap on their rate would weaken the draw. |

These three are mended now: see [upload-lease.md](upload-lease.md) and [sending-ahead.md](sending-ahead.md).

Also not mended: a client may fetch most of a block under a false size before it fetches it under the true
one. With one such liar, 1.5 MB took 4.5 s at 6 Mbit/s, and missed P2 at 5.

## Sweeps after standing requests

A plain seed takes 0.06 s of CPU and one with neighbours 0.12 s, so 100,000 of each take under three minutes on 160 cores.
Any change of timing makes a seed another run. So each kind of fault got a story, and the gain was measured on fresh seeds.
The mends were swept together; what each gains by itself was not measured.

| Seeds from | Code | Family | Seeds | Wrong answers | Missed deadlines | Too many sends |
|---|---|---|---|---|---|---|
| 110,000,000 | d5c88cc, with the first four mends below and the first try at turns | plain | 100,000 | 1 | 2 | 7 |
| | | `--neighbours` | 100,000 | 1 | 69 | 30 |
| | | `--pools` | 20,000 | 2 | 37 | 9 |
| | | `--rogues` | 20,000 | 1 | 8 | 2 |
| 130,000,000 | 2a1d4ce, and regular polls that are never dropped | plain | 100,000 | 0 | 6 | 9 |
| | | `--neighbours` | 100,000 | 0 | 37 | 32 |
| | | `--pools` | 20,000 | 0 | 42 | 6 |
| | | `--rogues` | 10,000 | 0 | 0 | 5 |
| 140,000,000 | 7aaf94f | plain | 100,000 | 0 | 4 | 12 |
| | | `--neighbours` | 100,000 | 0 | 50 | 60 |
| | | `--pools` | 20,000 | 0 | 23 | 8 |
| | | `--rogues` | 10,000 | 0 | 1 | 8 |
| 150,000,000 | 9bbc4c1, with fewer [timers](timers.md) | plain | 100,000 | 0 | 4 | 6 |
| | | `--neighbours` | 100,000 | 0 | 42 | 22 |
| | | `--pools` | 20,000 | 3 | 14 | 7 |
| | | `--rogues` | 10,000 | 0 | 1 | 4 |

A wrong answer is a `fresh` that was due to end, an announcement of less work, or an invalid block. A `stale` that comes too
soon counts as a missed deadline. A seed counts once, by its first violation, so a later one of another kind can hide behind it.

| Fault | Promise | Found by |
|---|---|---|
| A pool's public address began late, knew nothing of a gap below its first tip, and said `fresh` for all. | P8 | `--pools` 7716, 6575 |
| A server passed on a signed tip that lacked its work. | P5 | `--neighbours` 82009068 |
| Requests held for a withheld tip kept the link from the blocks below. | P2 | a story |
| Each small block that got through put off the handover of a large one that was stuck. | P1 | a story |
| The gap below the public address's first tip was forgotten in a restart. | P2, P8 | `--pools` 110014580 |
| Only the public address heard of a tip, and only a hidden one had its parent. | P8 | `--pools` 110014734 |
| A deep side block that no relay had was given up for good. When its branch won, the client reported a gap. | P8 | 110009726 |
| Offers took a client's whole budget, and its polls were dropped while a relay listened for witnesses. | P4 | `--neighbours` 110063054, `--rogues` 110004947 |
| A server described a side block and did not list the parents that it still lacked. The asker then rested for up to 10 s. | P2 | `--neighbours` 110002866, 110029505 |
| The same for a tip that the server could not connect at first. | P2 | `--neighbours` 110028558 |
| A poll left out the tip of a relay with less work, which may be a race's loser. | P2 | `--neighbours` 110051289 |
| A guide that held a request for ever, or a neighbour that sent wrong bytes or next to none, kept a client from asking who else had the block. | P2 | `--neighbours` 110034315, 110004572, 110092873 |
| Near paths that answered polls and carried no blocks were asked for ever. | P2 | 81000684 |
| A second hidden address waited 7 s of its own. | P1 | `--pools` 110001636 |

**Turns.** The first try let all that counts against a source wear off with time, which comes to asking all in turn. That found
the far relay. But four relays have up to 16 paths, so a neighbour that had the block and had lost one request waited 3 to 4 s for
its next turn (`--neighbours` 365, 110054166), and a relay left the queue of the one slow peer that had the block
(`Crowds.ASlowEntry…`, P1 by 0.06 to 0.45 s). Cost alone starves the far source, and turns alone the likely one. They now alternate,
and a new claim takes the next turn at once.

Not mended at 9bbc4c1:

| Seeds | What happens |
|---|---|
| `--pools` 150010486, 150012267, 150016714 | A pool with hidden addresses says `fresh` too long. The tips that it has heard of are held against the work of its tip, though that has passed over a gap. Since mended: they are held against the blocks that it has. |
| 8 to 13 in 100,000 with neighbours | A client says `stale` for a moment, mostly just after a hijack has begun. Its last proof lasts about 2.7 s more, and each hop of a long chain must first notice the loss and search. |
| `--pools` 130019903 | No address fetched a block below a hidden address's first tip before its branch lost. |
| 110056460 | A relay began to listen for witnesses a second time, and was silent 0.36 s too long. The cause is not traced. |
| 11 to 26 in 100,000 with neighbours | A serving port exceeds its bound on sends. Not traced. |

## Sweeps for 0.6.0

All are of virtual time, on seeds that were fixed before the run.

| Seeds from | Commit | Family | Seeds | Wrong answers | Never delivered | Missed deadlines | Too many sends |
|---|---|---|---|---|---|---|---|
| 380,000,000 | 541511c3 | plain | 3,000 | 1 | 0 | 0 | 0 |
| | | `--neighbours` | 2,000 | 0 | 0 | 1 | 0 |
| | | `--pools` | 1,000 | 0 | 0 | 0 | 0 |
| | | `--rogues` | 1,000 | 0 | 0 | 0 | 0 |
| | | `--impostors` | 100 | 0 | 0 | 0 | 0 |
| 381,000,000 | e069131a | plain | 2,000 | 0 | 0 | 0 | 0 |
| | | `--neighbours` | 1,000 | 0 | 0 | 0 | 0 |
| | | `--pools` | 1,000 | 0 | 0 | 0 | 0 |
| | | `--rogues` | 1,000 | 0 | 0 | 0 | 0 |
| | | `--impostors` | 900 | 0 | 0 | 1 | 0 |
| 382,000,000 | 8bd32a72 | plain | 9,000 | 0 | 0 | 0 | 0 |
| | | `--neighbours` | 4,500 | 0 | 0 | 1 | 1 |
| | | `--pools` | 3,000 | 0 | 0 | 0 | 0 |
| | | `--rogues` | 3,000 | 0 | 0 | 0 | 1 |
| | | `--impostors` | 2,100 | 0 | 0 | 2 | 0 |

The wrong answer was a storm of sends under replay, [client-3801](bugs/client-3801-replayed-lists-restart-pages.md), which is mended. The other seeds are listed in [deadline-9](bugs/deadline-9-rare-seeds.md).

Crowds and lines were run shortly before e069131a, from seed 380,000. Crowds had 100 clients, and none had a wrong answer or a block never delivered.

| Kind | Seeds | Missed deadlines |
|---|---|---|
| `--crowd herd` | 12 | None |
| `--crowd hijack-end` | 12 | P2 in all: the backlog takes 8.3 to 9.9 s on ports that are about 90% full. |
| `--crowd slow-entry` | 12 | P1 in 3, with up to 8.2 s to the last relay ([deadline-6](bugs/deadline-6-slow-entry.md)). 52713099 misses it in two of those three, with up to 10.0 s. |
| `--lines` | 150 | None of 219 blocks down, and 9 of 231 up |

## Where the checker asked too much

These failures were the checker's. Each is now a condition in `docs/promises.md`.

- 105 blocks at once cannot meet a deadline meant for one: at 20 ms each, validation alone takes 2 s.
- A tip whose header does not connect may be a lie, so it cannot make a client stale by itself.
- A resyncing relay needs 2 s to learn that a peer cannot deliver the tip that it named. Less would
  meet the 3 s more often, but would let a short stall pass for an unfetchable tip. Safety won.
- A relay records a tip before it announces it. If it dies in between and then loses the block, it
  waits for work that it never announced. The checker reads that record from the harmed disk.
- A peer cannot supply a block that has rotted on its disk, though it still counts it as held.
  So its tip above that block cannot be fetched either.
- Damage that only a later start comes upon costs that block and its descendants until peers supply
  them. That is no loss in a crash.
- A restarted peer is no witness, even if a replay shows it an old announcement after it has answered.
- Delivering a recent datagram that had been dropped is a delay and no replay, so it may keep a
  client fresh.
- A client that garbles its own upload is not owed that block's delivery.
- A server may pass on a tip that a lying relay has garbled and signed, if its header has the work by chance.
