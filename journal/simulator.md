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
| Two restarts with no block between them and the clock set back made `seq` fall. | P4 | reading the code; no seed had found it |

No seed found a wrong answer (an invalid block served, a saved block lost, a tip moved back). Every
finding but the last was a missed deadline or a late `stale`.

The first fix for the third fault added a second kind of debt for early headers. The next seeds
showed the same fault for unconnected ones, and one list of debts then replaced both.

## The last long run

Seeds 2,000,000 to 2,099,999 at commit 9b5884e took 7 min 13 s on 16 threads of a busy machine. Three
failed. 2011095 and 2090787 are the unfixed fault above. 2048890 was the simulator's: a short delay
let datagrams past a later fault on the same path.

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
