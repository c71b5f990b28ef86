# Everything is a byte range

## Problem

A typical client lacks 2 to 4% of a block's transactions. The budget is 270 KB a client, of which the
tenth that takes whole blocks uses 160 KB. The fast path must serve what is missing with no state and
little work, and pools, peers and clients should share one fetch engine.

## Options

The figures are arithmetic for 4,000 transactions in 1.5 MB and a client that knows 96%.

| Option | Bytes for the missing part | The cache must hold |
|---|---|---|
| Fixed pieces: fetch each piece that a missing transaction touches | 160 transactions touch about 200 pieces: 235 KB | the body |
| By transaction index, as compact blocks do | 60 KB | the body and an index |
| Byte ranges, with sizes in the sketch (chosen) | 60 KB, and 8 KB more sketch | the body |

Pieces break the budget. Indexes are 8 KB cheaper, but need a second kind of request and reply, and a
reassembly for transactions that span datagrams. With sizes in the sketch, a known transaction can be
written straight to its place. A lost datagram, an unknown transaction and a tampered segment are then
all the same thing, a hole in one buffer, and one Reed-Solomon code over that buffer fills any of
them. Measured in the full typical scenario: 248 to 254 KB a client, polls and duplicates included.

Short ids are 6 bytes. With 4, a mempool of 16,000, and (a guess) one chance in five that sizes agree,
about one client in 8,000 would match a wrong
transaction of the right size in each block, and time-to-all is decided by the worst of 14,350.

## Checking pieces

A MAC on each data datagram would cost 21 GB of hashing on both sides for each whole-block herd. A
digest for each piece would put 10 KB or more in front of every fetch. But the client checks the whole
body against the header anyway, so digests are needed only after that fails. The announcement has 16
digests of 8 bytes, and they are computed only then. A tampered byte costs one more round trip for a
sixteenth of the block (`Fetching.TamperingCostsOnlyTheDamagedSegmentAgain`).

## What went wrong

- **A false description starved the true one.** A lying relay described a 1 KB block as 255 KB. Every
  request for it was answered `absent`, but two were always outstanding, and they filled the link's
  window. Simulator seed 1673 broke P2 that way. My first guess, that the client asked too few relays
  for a second description, was wrong: the true description had arrived after a second. A download
  that gets nothing four times now keeps only one tiny request open.
- **The link's rate was the second highest of six samples**, on the theory that senders' pauses are
  the common error. Behind a busy forwarder, trains bunch up instead. A 50 Mbit/s client then asked at
  10 Gbit/s and lost half the block: such clients took up to 2.06 s where their class took 0.75 s.
  The median of seven single bursts minds neither error.
- **A 3 Mbit/s link was measured only when its first train ended**, and by then had been overrun
  twice: 709 KB sent for a 300 KB block. The first sample is now taken after 8 datagrams.
