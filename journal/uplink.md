# Sharing a submitter's uplink

The turns have since been replaced by [one lease](upload-lease.md).

## The problem

In seed 3064497 a pool on about 1 Mbit/s missed P1 with a block of 7 KB. Three relays got its offers
but none of its data. Each asked again and again, twice at a time, and the pool answered at once. The
uplink's queue was always full, and what was sent to the two good relays overflowed.

A story for it showed a worse fault that no seed had found. A large body goes to one relay at a time,
and that relay kept its turn by asking. If its uploads were swallowed, no other relay got the block
in time, however fast the link.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| One relay at a time, for every size | Each relay that swallows costs a round trip or more. Seven of them exceed the deadline. |
| Learn the rate from relays | Those that get nothing measure nothing, and the first push comes before any measure. |
| Infer the rate from delay during an upload | A busy relay or a full downlink looks the same, and a wrong guess would slow a fast pool's block. |
| Measure between blocks, and pace all but one relay | Chosen. |

A pool sends filler between two polls, and times the replies. The relay whose turn it is paces itself
as before, so a wrong measure does not limit a large upload. From 80 Mbit/s up nothing is paced.
Nodes do not probe: they are many, and seldom submit.

In one lab run on a busy machine, 10 pools on 2 Mbit/s measured 2.0, 20 on 10 Mbit/s measured 9.8 to
10.1, and 100 on 200 Mbit/s measured 131 to 301.

The submitter cannot tell from ranges alone whether a relay is making progress, so a request now says
how much has arrived.

## Figures

In the simulator, with two of three relays swallowing, the time until the third holds the block:

| Submitter | Block | Before | After |
|---|---|---|---|
| Pool, 1 Mbit/s | 7 KB | 0.60 s | 0.38 s |
| | 100 KB | 2.28 s | 1.85 s |
| | 600 KB | over 6.8 s | 6.27 s |
| Pool, 10 Mbit/s | 100 KB | 0.82 s | 0.36 s |
| Pool, 1 Gbit/s | 600 KB | over 2 s | 0.31 s |
| Node, 10 Mbit/s | 100 KB | 0.82 s | 0.95 s |
| | 600 KB | over 2.5 s | 1.59 s |

A pool that sends 300 KB of transactions and then a block of 100 KB lost 2,608, 1,789 and 632 datagrams
in its own queue at 1, 3 and 10 Mbit/s. It now loses none.

## Wrong guesses

- That a relay which has received anything has measured the link. Two datagrams measure nothing, and
  it then asked for 500 KB at once. It now gets samples until more than four datagrams have arrived.
- That a sample always measures. A relay assumed a round trip of 150 ms to any submitter, so a far
  one's reply came after its request had expired, and was not timed. Offers now carry the round trip,
  and a late reply gives the first measure.
- That the queue could run beside the relay with the turn. On a thin link the two overflowed it together.
- That one block at a time is all there is. Nine that piled up during a cut each had their own turn and
  blind pushes, and a lab mixture missed P1 by 54 ms. Strictly one after another, each 200 KB took
  0.5 s in place of 0.16 s. They now all go to one relay, which paces them together.

- That any progress should renew a turn. A path that let a datagram through now and then kept it, and
  so did two old requests replayed in turn: no relay had the block in time in 8 of the 12 `HeldTurn`
  stories. Only a new highest count is progress now, and each byte earns the turn a little time.

## What is left

A node's first pushes are one burst, and so are those of a pool that submits as it starts; a thin
uplink drops the end of it. At 1 Mbit/s the relay with the turn asks for a little more than the queue
holds, and under a tenth of a large upload is sent twice.
