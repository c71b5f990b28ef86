# Work that grows faster than its input: a second reading

The tables that a sender can fill were read again: intake, receipts, quarantine, archive, deep forks and transaction
intake in the slow path; the tracker, header sync, fetcher and gossip; uploads; and a serving client's offers,
watchers, stock and queue. Subscribers, forecasts, the directory and the finder were not.

| Found | Cost | Mended by |
|---|---|---|
| A neighbour offers one header with ever new digests | A buffer of up to 4 MB for each 300 bytes, and its place never lapsed | Another description is another offer, and waits for the place |
| A relay sends descriptions unasked | The same buffer, and the honest download could be pushed out | Only answers count, as from neighbours |
| A relay lists over 512 siblings that nobody has | The table's pass ended among them, so no higher block was asked about | Rivals that all relays deny leave a crowded table |

Each has a test that failed before. The quarantine looked at every block for each one that it accepted: see
[backlog.md](backlog.md).

A slow download asked ever more holders for a second description: about 110 questions for each client in a late
herd, and a quarter of all that relays received in an overload. A download already draws on every relay, so relays
are now asked only once it is contradicted or fails a check. The first try left the failed check out, and a false
size then kept a download moving for ever (`--neighbours` seed 700021).

## Forecasts, the directory and the listing

| Found | Cost | Mended by |
|---|---|---|
| A pool's slice of 1.2 KB claims a stream of 400 KB | The relay cleared that much, and 64 such slices pushed out every other pool's unfinished stream | Slices are kept as they come, and joined when all are there. The sender with most streams loses its oldest. |
| One small transaction makes a page due | A sort of all candidates, up to 170,000, on the thread that blocks pass through | They stay in order, and a choice walks only the expected ones |
| A pool lists 100,000 invented ids, in 800 datagrams | The table of namings was cleared, with the other pools' | It forgets the ids of the senders who brought most |

A sample of the directory takes a fixed number of steps. Its trim is linear, but frees a quarter of the table. A recipe's
steps each cover at least a byte of the body. Strangers who report 128 different ranges of pages can use up the recipes
that a relay writes for one block; but those are written for pools and the oldest tickets first, and the others get a sketch.

## Seen by reading, and not mended

- `Fetcher::advance` starts again after each finished download, which is quadratic up to a fixed bound of 1,024.
