# Stripes under a hijack, among rogues and on thin ports

## The problem

[Stripes](stripes.md) had run at full size only on a calm network. The first runs under attack, on the real graph with 14,350 clients,
took 4.1 s with whole blocks and 12 s with three servers in ten rogue.

A full-size run shows who was slowest, but not why. So the same scenarios were played in the simulator with 1,025 clients, the plan's
own map and hijack, and ports scaled to match. That has no processor time, and repeats exactly, so the slowest client's datagrams
could be read. Its figures below are of seed 1 and three blocks. Full-size figures are single runs on 32 cores.

## The roofline

| Case | What binds | Floor | Simulator | Full size |
|---|---|---|---|---|
| `world-herd` | The mesh, two hops, and 0.26 s of a home line | 0.52 s | 1.3 s | 1.86, 1.92, 2.12 s |
| The same, 1 Gbit/s ports | 1.7 GB from eight ports is 1.8 s: pools 0.6, servers' stripes 0.85. The mesh and the last hop add 0.8 s. | 2.6 s at these bytes | 2.9 s | 3.6 s, 4.6 s |
| `world-attack` | Three hops to a home line with no transactions, 250 ms from its neighbours, and a round trip for each loss | Not computed | 1.5 s | 1.8 to 2.5 s |

## What each change gained

| Change | The trace that led to it | By itself |
|---|---|---|
| A stripe leaves an owner's long queue, a repair passes the queue, and standing requests widen the window | All ask the nearest owner, so some have four times their share | Not measured apart from the [folded trains](swarm-in-memory.md). Together, 2.6 to 2.7 s became 2.34 s, on a busy machine. |
| Two relays' rejections end a block's carrying | A carrier asks for no receipts, so it offered a forgery to ever more neighbours for 10 s | Mixed rogues in the simulator: offers for each client and block fell from 10.7 to 3.5, and carried datagrams from 66 to 48. |
| Any neighbour's stall is remembered, at 0.3 s; a held request moves to a claimer without the 0.2 s margin | A claim wiped out the doubts, so three stallers took turns | Stallers: the 99th percentile of stranded clients fell from 1.56 to 1.18 s, and the worst from 3.65 to 2.82 s. |
| Silent owners send all stripes upstream; a sketch's lost end is asked of its sender | A client with one relay tried two dead owners for each stripe, two stripes at a time | `world-attack`: 3.39 to 1.46 s. At full size 2.76 s became 1.83, with another seed. With whole blocks the relays send a tenth more. |
| Requests keep eight of the tokens that they earn | Polls of dead neighbours took every token, so a stripe was asked for every 400 ms | Whole blocks: the 99th percentile of home lines fell from 2.74 to 1.78 s. |
| A server's stripe guesses other relays' queues by lot | With 1 Gbit/s ports, four relays idled for half of the herd | 3.16 to 2.95 s. At full size seven ports are within a third of each other, and the median is 0.25 s sooner. |

With the first three and the lab's new heap, mixed rogues took 3.08 s at full size, and every promise held. With all of them and another seed
it took 6.1 s and broke P2 eight times, while the swarm lagged by 1.0 s. Whole blocks took 3.4 and 4.3 s.

## What failed

| Tried | Result |
|---|---|
| Sizing the window by the mean round trip of all flights, so that a near guide does not stop it | No gain: the median with no transactions went from 485 to 481 ms. |
| Asking the farthest owner first | The worst block of a herd went from 1.30 to 1.59 s. |
| Spreading servers over the relays by lot before any has told its queue | 0.13 s by itself on thin ports, and 0.06 s beside the move by lot. Not kept. |
| Leaving an overdue owner once any neighbour claims the whole block | The stripe often went to a relay instead. On thin ports their bytes doubled, and the time rose to 4.5 s. |

Leaving silent owners had a fault of its own. An owner that was only late stayed silent in the books, so two of those sent all of the next
block to the relays. A full-size herd then took 191 KB a client from them, where an earlier one took 123; I did not prove that this was why.
A late reply now counts as an answer, and the next herd took 125 KB.

A stalling guide could also keep a client from every block. Its trickle counted as progress, so the client never polled again the one
honest neighbour that it had given up. A download whose claimers are all in doubt now counts as standing still.

## What remains

- **Thin ports** need fewer bytes. If a third of the owners fed the others, the stripes would cost about half. That needs a rank that
  both sides know, and gives a rogue owner a subtree. It was not built.
- **An AS behind one or two servers** waits for their uplinks: 4.3 s for whole blocks, in one run.
- **With every rogue `corrupt`**, a full-size run had 35,000 failed checks, lagged by 2.4 s, was void, and broke P2 with 20 s. Each failure costs the
  lab a private copy of the block and its real hashing. The simulator takes 2.7 to 3.0 s, so the lab's cores are the likely cause. That is not proven.
- A client whose only path is one-way, by one neighbour of 24, took 5.6 s for the first block of a hijack.
