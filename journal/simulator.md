# The simulator, and what it found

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
| Two restarts with no block between them and the clock set back made `seq` fall. | P4 | reading the code; no seed had found it |

No seed found a wrong answer (an invalid block served, a saved block lost, a tip moved back). Every
finding but the last was a missed deadline or a late `stale`.

The first fix for the third fault added a second kind of debt for early headers. The next seeds
showed the same fault for unconnected ones, and one list of debts then replaced both.

## Long runs

| Seeds | Commit | Failed |
|---|---|---|
| 2,000,000 to 2,099,999 | 9b5884e | 3. Two were the second opinion above. In 2048890 the simulator let datagrams past a later fault on the same path. |
| 7,000,000 to 7,099,999 | 4d0899c | 0 |
| 200,000 from 8,000,000 up | 4d0899c | 4: replayed cookies (two), delayed heartbeats, and 8161289 below |
| 9,000,000 to 9,099,999 | just before 5485a01 | 2 |
| 10,000,000 to 10,099,999 | 5485a01 | 2 |

A clean run of 100,000 says little about faults that come once in 50,000: the next run found four.
At 5485a01, all 80 harsh lab mixtures and 10 new ones held every promise, in one run each on quiet
8-core machines. An earlier build at the lowest priority on a busy machine missed P1 or P2 in 8 of them.

These seeds are not mended:

| Seed | Promise | What happens |
|---|---|---|
| 9098070 | P1 | After its requests were swallowed, a relay waits 2 s to ask a node again, and is 19 ms late. |
| 10088736 | P1 | A node tells a good relay `busy` for over a second, and its block is 53 ms late. Why was not traced. |
| 9029912 | P4 | A restarted relay is still waiting for the tip of a peer that died 3.4 s before. It announces nothing wrong. |
| 10026856 | P8 | Five polls in a row to the only relay are lost. The client is `stale` for 0.2 s while it confirms the next answer. |
| 4012084, 6025862, 8161289 | P4 | A relay dies between writing a block and reporting it, and its disk is then harmed. It waits for that work, as the promise allows, but the checker never learned that the disk had it. Only for the first was the disk inspected. |

## Where the checker asked too much

These failures were the checker's. Each is now a condition in `docs/promises.md`.

- 105 blocks at once cannot meet a deadline meant for one: at 20 ms each, validation alone takes 2 s.
- A tip whose header does not connect may be a lie, so it cannot make a client stale by itself.
- A resyncing relay needs 2 s to learn that a peer cannot deliver the tip that it named. Less would
  meet the 3 s more often, but would let a short stall pass for an unfetchable tip. Safety won.
- A relay records a tip before it announces it. If it dies in between and then loses the block, it
  waits for work that it never announced.
- A peer cannot supply a block that has rotted on its disk, though it still counts it as held.
- Delivering a recent datagram that had been dropped is a delay and no replay, so it may keep a
  client fresh.
- A client that garbles its own upload is not owed that block's delivery.
