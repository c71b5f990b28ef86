# Fetching a coin snapshot

## The problem

A new relay must start in minutes whatever the chain's length, from a peer's coin set. That is
hundreds of megabytes, checked only at the end by one digest in the roster.

## Choices

**Over the mesh port, before the slow path exists.** An HTTP download would have needed a new open
port with its own authentication, outside the gate. The block fetch engine is built around a header
and 32-bit offsets. So the snapshot has two sealed messages of its own, and the slow path is
constructed only afterwards and never sees its chain's base change. The cost: while it fetches, a
relay does not answer its peers' restart inquiries.

**One peer at a time.** With one digest over the whole, bytes mixed from several peers cannot be
blamed on anyone. A wrong snapshot costs one download, and then the next peer is asked.

**Replay when peers answer but none has it.** Waiting for ever would turn a stale line in the roster
into an outage for any relay that loses its disk. Replaying is slower but never wrong.

## Pacing

Measured in `tests/relay/snapshot`, on a simulated path with a 100 ms round trip and a 100 ms queue. The
narrow case is 20 MB at 10 Mbit/s, which cannot take less than 16.7 s with the datagrams' overhead.

| Version | Time | Bytes sent per byte |
|---|---|---|
| Repeat on timeout only; shrink when a train loses over a tenth | 20.1 s | 1.29 |
| Also repeat as soon as a later train completes | 28.5 s | 1.90 |
| Trust only unrepeated trains for that (a wrong guess at the cause) | 34.2 s | 1.80 |
| Send repeats before new questions | 19.4 s | 1.07 |

A log of the questions showed the cause. The full queue dropped the last four pieces of each burst.
Four pieces count as noise, so the window kept growing (25 trains on a path that holds 4), and since
repeats were sent last, they were the ones dropped again. With repeats first, overflow hits a new
train hard enough to count as congestion.

At 1 Gbit/s with 1% loss, 50 MB take 7.9 s, start-up included, with 1.05 bytes sent per byte.

## Pruning and clients

Pruning first dropped headers with their blocks. An end-to-end test in which every relay kept 100
blocks and a follower was away for 350 showed that the follower never reached a tip, since it could
not link the headers. A roster with a recent snapshot got it going again, but would have had to reach
every client within each retention period. The store now keeps those headers (84 MB a year).
