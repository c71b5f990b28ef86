# Herds through neighbours

**Problem.** Whole blocks for 14,350 clients are 21.5 GB. Eight 10 Gbit/s ports need 2.3 s for that. The
4,200 serving clients of `world-herd` have 840 Gbit/s between them, ten times as much.

## Who waits

If every client asks a relay at once, the queue is 2.3 s long before any neighbour has a byte, and the
servers stand in it with everyone else. So most clients must hold back, and they must know that there is
a herd before it forms. A relay cannot tell them in time with each block, as that is a round trip. It
tells them beforehand, in each list of neighbours, how long its port needs for one byte to each of its
clients. A client multiplies that by what it lacks. One that lacks 30 KB goes to the relay at once, and
one that lacks 1.5 MB waits for its neighbours. The wait is bounded so that the relays alone still meet
P2 if no neighbour brings anything.

Servers take two of the 16 segments at a time from the relays, each starting at one of its own, and skip
those that a neighbour has. The announcement already had 16 signed segment digests, so a segment can be
passed on before the block is whole, with no new trust.

## What was tried

| Option | Outcome |
|---|---|
| Fair queueing between the askers of a port | Everyone finishes last, and no wait that an asker is told holds. It broke P2 at full size. Order of arrival, with one turn for each network, replaced it. |
| A `Have` for each new segment | The datagrams cost more than the data. Waves are now 70 ms apart, and each tells of five times as much as the last. Clients that do not serve hear only of whole blocks. |
| Timing out on a neighbour in a herd as at any other time | Late data was asked for again elsewhere, which made more of it late: 18.5 GB of duplicates in five blocks at full size. With 400 ms of leeway, duplicates in an overloaded eighth-size run fell from 2.2 to 0.5 GB. Its time did not (3.0–4.3 s against 3.9–4.1 s, on two machines). |
| Asking a neighbour for all that it has | Dozens ask at once, and all but the first are refused. One request now learns its queue first. |

## What limits it in the lab

At a twentieth of the size, on quiet machines, a block was everywhere 1.25 s after its first announcement,
with 182 KB a client from the relays. At full size the lab's own cores are the limit. Every datagram between
two clients crosses the kernel, a send costs about 28 µs there, and a block takes 2.5 million sends, of which
320,000 are data ([the swarm's profile](lab-neighbours.md)). That is 41 to 60 core-seconds a block, so 24
threads cannot finish in under about 2 s, whatever the protocol does with its time.
