# Owned stripes and held requests

## The problem

In a herd, 0.2.0's neighbours negotiated: servers sent waves of `Have` messages as segments came, and
each client guessed how long to spare the relays. A block cost a client 174 sends, of which 22 were
data, and whoever grew impatient went to a relay. [herds.md](herds.md) has that design.

## The design

A block has eight stripes, and a server's address decides which it owns. A client asks each stripe of
one owner as soon as it hears of the block. The owner holds the request until it has checked the bytes.
A failed check therefore has one supplier to blame. After two failures a stripe comes from a relay.
`Sparing`, the waves and the guessing of blame are deleted.

A server that is asked for a stripe which it does not own takes that one from upstream. So a released
client, or one that has the owner wrong, costs a relay some bytes and cannot make a cycle.

## What it gained

`world-herd`, 14,350 clients on 32 cores, one seed, old and new by turns.

| | 0.2.0 | Stripes |
|---|---|---|
| Worst block, s | 3.32, 3.95, 3.23 | 2.64, 2.71, 2.61 |
| Median client, s | 2.1 to 2.8 | 1.3 to 1.6 |
| KB a client from relays | 503, 579, 465 | 182, 182, 182 |
| Duplicate data, GB | 2.8, 3.5, 2.9 | 1.2, 1.3, 1.0 |
| The swarm's CPU time, s | 359, 379, 357 | 276, 266, 259 |
| Pool delay, ms | 463, 458, 489 | 488, 506, 521 |

Standing requests came in the same commit, so the table does not separate the two. Relays then still
pushed 64 KB of each block to every node. With that cut to 9 KB for nodes that take stripes, a run at
a tenth of the size took 129 KB a client from relays, where 0.2.0 took 245.

## What it did not gain

At a tenth of the size, on eight cores with 1 Gbit/s ports, the worst block took 2.26 s against
2.24 s, and three herds 3.97 s against 4.09 s. There the mesh alone takes 0.8 to 1.7 s, since it does
not shrink with the clients. With nobody serving it was 4.12 s against 3.97 s.

At full size the target of 2.0 s is missed. The mesh takes 0.45 s, and the first tenth of the clients
finish at 1.0 to 1.1 s. The last 1% take 0.2 to 0.4 s more than the rest. A client still makes 11
requests for a block, and the swarm's CPU time is a large part of the wait: I have not profiled it.

## What failed

- The first version was slower than 0.2.0 in the simulator's crowd: 1.59 s against 1.15 s. It is now
  1.17 s. No change was aimed at it, and I do not know which one mattered.
- I expected a turn in the queue for each lost datagram to be the tail of a herd with nobody serving.
  Letting such requests pass left it at 4.11 s, from 4.12 s.
