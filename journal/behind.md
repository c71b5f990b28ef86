# A relay that cannot keep up

## Problem

A relay with a full disk went on signing its old tip, and its only client said `fresh` four blocks
behind. Another answered 200 on `/readyz` 29,000 blocks behind: the restart rule gives up on a tip that
does not come, and nothing looked again afterwards.

## What counts as behind

| Option | Verdict |
|---|---|
| The store or the validator reported an error | Misses a disk that hangs, a slow clock, and blocks that never arrive. |
| A peer claims more work | One stolen key would make every client stale. |
| A peer's tip connects in the header tree | Misses the slow clock, and a path that loses the large datagrams that carry headers. One withheld block would still stop all relays. |
| Most heard peers show a tip with real work; or one does, and the relay holds the blocks for a better tip | Chosen. The second half covers a shared validator or most disks failing at once. |

Time is kept for each amount of work, not for the gap: in a burst of blocks a healthy relay is always
one behind, but never for 2 s on the same one.

What is left: if most of a relay's peers announce a block with real work and withhold it, that relay
proves no freshness until the next block. If no headers link that block, their claim of work stands until
the chain's median time has passed the block's, which they choose. With two relays on the roster, or one
peer in reach, that takes one liar, and ends when it is taken off the roster.

## What such a relay does

| Option | Verdict |
|---|---|
| Fall silent, as after a restart | Lying peers could then take blocks from its clients, although one honest relay must be enough. |
| Announce that it hears nobody | Clients would turn `isolated` 3.4 s sooner, but by a false signed statement. |
| Set `overdue` in every answer to a poll | Chosen. Released clients already count no such answer, and still fetch what is announced. |

A released client ignores what follows an `unchanged` answer, so the peers' height goes there, and a new
client can tell this from other silence. In the simulator the client is `stale` within 6 s of the block
being saved elsewhere: 2 s of grace, and the 3.4 s that its last proof lasts.

## Doubt

Two kinds of tip cannot be judged. One is early by this relay's clock and timely by its holder's. The
other has real work, but no headers link it to this relay's chain. Each is what a relay sees when it is
truly behind, and also when the peer is wrong ([relay-17](bugs/relay-17-most-relays-lag-together.md)).
These options were reasoned through, and only the first and the last were built.

| Option | Verdict |
|---|---|
| Count neither, unless most peers have it | Clients are `fresh` and hours behind, if most clocks are slow. |
| Believe the peer's claim of work | One header would let one liar keep everyone `stale` for good. |
| Believe it until this relay's own chain next grows | A relay on a weaker fork would be `fresh` after each of its own blocks. A liar could show two headers by turns. |
| Believe it for the work of the headers that it has shown, each once | Chosen. A peer that is truly ahead shows more than this relay gains. A liar pays a block for a block. |

Only blocks that were made since the peer showed its tip use its credit up
([relay-37](bugs/relay-37-catching-up-ends-the-doubt.md)). A header counts once because its time must be later than that of the last one, which needs no list. It
may have a quarter of the current work, as after a retargeting, so a liar's least price is a quarter of
the network's mining power, spent on blocks that earn nothing. A restart forgets what has counted, which
gives a liar one more block.
