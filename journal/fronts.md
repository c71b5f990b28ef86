# Fronts

## The problem

A relay was one machine and one port. More relays divide the bytes of a herd but not the polls, since every client polls every relay, and each
needs another network that is safe from hijacks. A second instance with the same key passed `check` and then stayed silent. And both
processes that read the clients' port held the key that signs: the fast path for joins, and the slow path for everything.

## The design

A front is the gate, the fast path, and a third process with the subscribers, the followers and the pusher. The slow path reaches clients only
through feeds, which are ordered streams of messages (`src/relay/feed/messages.h`). The front on the slow path's machine runs the same logic
on the same messages. It differs in three things: its stream is a pair of sockets with no cipher, the supervisor loads its keyring, and it shares the port's pace.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who agrees a join's key? | The slow path, on worker threads. The front checks the cookie and seals the welcome. | A delegated key needs new clients. The X25519 form of the relay's key is its Ed25519 scalar, so whoever can agree can sign. |
| What carries the feed? | TCP, with ChaCha20-Poly1305 under one-time keys. Order alone ensures that no announcement comes before its block. | The mesh's datagrams would need a tracker and a fetcher at each front, for a link that loses nothing. |
| When does a front get a block? | When validation begins. It makes it ready meanwhile, from the slow path's index, and serves it only on a later message. | After validation, that work would lie on every block's way. |
| Who codes the stripes? | Each front, as they are first needed, against the signed digests. | Sending them trebles the feed's bytes. |
| How does a front know the age of an announcement? | The slow path dates it from the front's own last stamp, as if that had taken no time. Any delay makes it look older. | Wall clocks. |
| How do clients leave a front? | It answers no polls. Clients of every release repeat a lost poll to all of a relay's addresses. | Saying "silent" keeps them, since it is an answer. A redirect needs new clients. |
| How does a crowd not delay a pool on the one stream? | A window for each of the gate's queues. The backlog stays in the kernel, as before. | |
| Whose are the passes? | Each front's own. The "unproven" answer after a move is what makes a client subscribe again. | With a shared key, a client that a router moves would not notice. |
| Attestations | Each question is passed on. | One root for each front would divide that load too. It is not built. |

## Figures

`bench/fronts/run`: 2,000 nodes with no servers take 600 KB from one site with ports of 2.5 Gbit/s. Three blocks in each run.

| | One front, ms | Four, ms | Polls by front | Joins by front |
|---|---|---|---|---|
| Real time | 4,269, 4,367, 4,328 | 1,223, 1,171, 1,199 | 14,481, 14,487, 14,927, 14,579 | 497, 489, 495, 520 |
| Real time, with every first hello to the first address, on a host that withheld its cores | 4,296, 4,311, 4,346 | 1,339, 1,209, 1,230 | 16,641, 14,342, 16,728, 11,521 | 1,934, 6, 60, 0 |
| Virtual time, with those hellos | 4,290, 4,320, 4,329 | 1,148, 1,149, 1,227 | 18,619, 15,767, 15,532, 15,939 | 622, 489, 498, 391 |

In `scenarios/faults/fronts.toml` the worst block takes 3.1 s of virtual time. Forty mixtures of faults with three fronts a relay kept every promise.

A flood fills a port in the lab only with `relay_port_packets_per_s`. With 25,000, 160 nodes and blocks of 1 MB, floods began 0.4 s into a block, first at another machine's front and then at the relay's own.
At 6 and 10 times the port's rate the worst block took 2.3 and 2.7 s of real time. At 1 to 40 times, on three seeds, it took at most 2.1 s of virtual time. No promise broke.

One machine, before and after, by turns in real time. The host withheld much of its cores in the first run after, which is void, and some in the last two before and the last after.

| | Before | After |
|---|---|---|
| Pool to pool with 98% sent ahead, median ms | 35.6, 32.0, 32.1 | 33.9, 39.3, 46.1 |
| The same with none | 86, 95, 118 | 112, 127, 111 |
| `typical.toml`, worst block, ms | 461, 542, 517 | 6,492, 467, 680 |
| Its pool delay, ms | 64, 74, 74 | 409, 68, 75 |
| Its relays' processor time, s | 118, 131, 139 | 156, 131, 142 |

So these runs do not show that one machine is no slower: most of their medians are worse, by about as much as one side's runs differ. Two steps were timed alone, on a busy machine. From a signature to the first push
took 1.1 ms and not 0.5, but that now includes the copy into the cache, which came before the signature. Receiving an upload of 1.5 MB took no longer.
[Later runs on a calm host](pool-to-pool-overlap.md), which were not by turns, gave 29 to 32 ms from pool to pool with fronts and 32 without, and with slow syncs 50 and 48.
In all of these the front hashed each block again. The feed now carries the hashes, and [runs by turns](pool-to-pool-cores.md) show a relay that is faster from pool to pool.
The one pair of runs with 14,000 nodes was slower.

## Joins while the slow path is down

At 6f7cb8e the fast path admitted clients alone. Now nobody joins at a relay whose slow path is down or paused, and that stays so.
A client agrees its key with the relay's signing key, so a front could admit only if it could also sign. The supervisor could agree joins, but strangers would
then give work to the process that restarts the others, and fronts on other machines would gain nothing.

Little is lost, since such a relay announces nothing. In real time, with two relays and a new client, twice each:

| | 6f7cb8e | With fronts |
|---|---|---|
| One slow path is paused: until `fresh` | 0.1 s | 0.1 s |
| Both for 2.6 s: from their return until `fresh` | 0.1 and 0.4 s | 0.1 s |
| Both for 12.6 s | 2.2 and 2.7 s | 2.1 and 2.2 s |
| The client's reason for `stale` meanwhile | `relay_not_ready` | `no_answer` |

A newcomer also cannot fetch from that relay's cache meanwhile.

## What went wrong on the way

**A lagging front sent its clients to the store.** With the feeds on the relay's own 60 Mbit/s port, a block reached the other fronts 0.6 s after the first
had announced it. A client that asked there meanwhile was told "uncached", and fetched the whole block from the slow path at the pace of old blocks. With a paused
front at a shared address, the block took 5.2 and 6.4 s in two runs of three, and 5 and 7 of 24 nodes were stale. The first guess, that the clients' token
bucket had swallowed their polls, was wrong: a capture showed each moving within 0.5 s. Now a front says `busy` until a lease shows it up to date since
the block was first asked for (`fastpath/misses.h`), and the feeds' blocks are charged to the port. With both, the same case takes 1.9 to 2.1 s.

**A front spoke out of turn.** After the slow path's restart, its old lease let it pass a datagram on before its first `Vitals`, and it lost the line. Seeds 89 and 164 found that.

**A hop of 60 µs moved two stories,** each of which had passed by its timing. Both weaknesses were older.

- Pools' requests waited behind pushes to nodes, and pages in the kernel's queue held up pools' pushes. With a lead above the pushes', the last of four pools on a full
  100 Mbit/s port has its block in 74 ms and not 94 (virtual time). A short lead for pages alone did not remove their 3 ms; short pieces with it did.
- A node that learned of a race by a poll fetched the gaps that both blocks share twice: 635 KB for three nodes, where 562 KB is the limit. Only waiting for the first
  block made it 691 KB, since a body was never filled from a sketch twice. Now it is.

## Limits

- A client that moves between fronts is dropped by the old one at once, but its lanes there last until they lapse, within 30 s.
- Two slow paths find each other only at the relay's mesh addresses. If both machines have the same one, neither asks.
- Clients spread only over three addresses or more, so two fronts list two ports each.
