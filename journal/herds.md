# Herds through neighbours

Holding back from the relays, and waves of `Have`s, have since been replaced by [stripes](stripes.md).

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

## The lab's lag showed three faults of the product

I had blamed the cores for all of the 3.7 s. With every clock slowed twelve times the herd still took 2.1 s, nearly all of it a tail, and traces
of the slowest downloads at full size showed what lag did beyond that. These are full size, three blocks of one run each, seed 63, on the same 32 cores.

| Change, each on top of the last | Each block, ms | KB a client from relays | Duplicates, GB | Timeouts, thousands |
|---|---|---|---|---|
| A learned leeway for the fixed 400 ms; a download that spares the relays is not stuck | 3121 3222 3126 | 594 | 4.3 | 38 |
| A server that wakes late sends further ahead; the last 4 datagrams of a reply get 25 ms; a refused asker stays away for the whole queue | 2502 2718 2904 | 459 | 1.0 | 5 |
| Neighbours keep the job while they are faster than the relays; requests to them go twice in one send; at a relay, leaves go behind servers | 2354 2360 2287 | 261 | 1.2 | 4 |

The changes within a row were not timed apart.

- **A server sent one train each time that it woke.** It ran 3 ms ahead of its cap, so on a host that wakes 20 ms late its uplink stood idle
  six sevenths of the time, and each wait that it promised was wrong. That is as true of a busy node as of the lab.
- **A lost last datagram cost 700 to 900 ms**, the path's margin and the leeway together, to save asking for 1 KB twice.
- **After 1 s everyone fell on the relays**, also those whose neighbours were delivering. With three blocks the servers then lost their own
  place there, so the neighbours had nothing to give: 7.2 s, with two thirds of the bytes from relays. With the last row it took 5.4 and 5.5 s.

| Failed | Three herds, worst block |
|---|---|
| 30 swarm threads for 24 | 6.3 s, under a profiler. The relays then validated later. |
| Patience at a neighbour that grows with a download's age, so that the oldest block gets in first. Traces had shown it being refused in favour of later ones. | 9.2 s, in one run on a slower moment of the machine. It commits a link's window to the slowest queues. |

Three herds still miss P2 in the lab, by 0.4 s at best. With the clocks slowed eight times, even the earlier build held them in 2.9 s.
Past about 0.3 s of lag, clients took their own late polls for a lost relay and began to search for chains, half a million
messages more. A poll that the host sends late no longer counts against the relay; I have not timed that alone.
