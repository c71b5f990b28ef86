# Coins on disk, and a view for each block

## The problem

The coins were one hash table in memory ([store.md](store.md)). At release 0.1.0 the table doubled
inside `accept`, on every relay at the same block: 7 to 12 s at 28 million coins, and 14 GB at 55
million. A restart read all of it (15 to 19 s at 30 million). And since there was one table, an empty
side block 98 deep rewound it and held the next tip back for up to 9.6 s.

## Which store, and how to write to it

A throwaway probe wrote 10 million coins with random keys in 40 sorted, durable batches, as fast as
each store took them, and then looked up 20,000. One run each, with Debian's builds, on a machine at a
load of about 90, so the processor times say more than the others.

| | Writer's CPU | All CPU | Elapsed | Slowest batch | Lookup just after |
|---|---|---|---|---|---|
| LevelDB 1.23 | 4.7 s | 18.2 s | 13.9 s | 6.08 s | 19 µs |
| RocksDB 7.8, a write batch and a flush | 7.1 s | 25.2 s | 14.8 s | 0.39 s | 12 µs |
| RocksDB 7.8, a table made outside and ingested | 2.7 s | 10.7 s | 6.1 s | 0.16 s | 48 µs |

LevelDB stops its writer while it merges, and that stall would reach blocks. Ingesting never waits,
and is atomic with no write-ahead log to replay: each table carries the hash of the block that it
leads to. Its lookups were slow because it had outrun the merging, which also flatters its total. That
happens only in a bulk load: a relay writes one such batch in twelve minutes.

Debian builds RocksDB with its assertions on. The full-disk test found one: after `DB::Resume()`, the
next ingestion aborted. So a failed write now opens the database anew, and checks that it stands at
the expected block, because a write that reported a failure may have taken effect.

**A wrong answer, which no unit test saw.** In the first lab run on a million blocks, all eight relays
rejected a valid block for a missing input. The same block passed in a second run. Wrong guesses: the
miner, the read-only opening, and a merge cut off by closing; stress tests of the last two lost nothing.
The cause is a known fault of RocksDB (pull request 13155). The first table of an empty database gets
sequence number 0, and a merge drops such keys while a snapshot at 0 is alive, which takes a view that
outlives four batches. Each ingestion now holds a snapshot, which forces a higher number.
`coin_db_test.cpp` fails without that.

## Keeping the power-cut tests

A stand-in for the database in tests would have left the real one untested. Instead RocksDB sees the
`Disk` as its file system, in production too, so the tests tear and lose its writes like any others.
That costs an `open` and a `close` for each read. Without threads, tables are merged inside the write,
so a seed repeats. The database is opened read-only until the first batch, so that a relay starts on a
full disk and opening changes nothing. A short chain never fills a batch, and never starts RocksDB.
200 simulator seeds took 10.2 s of CPU, against 10.1 s for the release.

One test changed. When a side block needed a later block that was damaged, the store used to replay
the chain from an image. That would now take a relay out of service for minutes, where fetching the
block takes a round trip. The damage test does that fetch, and demands the same verdicts.

## Views

Each block's changes are an immutable table, a layer. The database stands up to 25 blocks below the
tip, and a view is the database plus the layers on the way to its block. Going *back* needs almost
nothing: a coin records its height, so one that is still unspent existed at the fork exactly if it is
no higher. Only coins that were spent since must be found, in the undo records. An empty side block
therefore reads nothing.

A side block that does read is interrupted by a child of the tip, and remembers which blocks it has
searched. A second validation thread was the alternative. It would still have competed for the cores
and the log, and would have made the store concurrent for the sake of a rare case.

The price: nothing moves towards a side branch until it is the best, so each of its blocks read both
branches again, beyond the hundred layers that stay in memory. That is quadratic in the depth.

| Option | Verdict |
|---|---|
| Move the database along the fork | Not built. Linear, but the tip becomes the far view, and an invalid branch would delay it. |
| A filter for each block | Not built. A block's 7,000 inputs truly lie in hundreds of blocks. |
| Merge the layers in memory | Not built. 128 MB holds about a hundred blocks. |
| Merge them into two scratch databases | Kept. It only adds, so a failure costs no answer. |

A block of a fork 200 deep takes 156 ms at the median, most of it signatures, and a tip behind it at most
16 ms. The old way was not timed at that depth. What is left: once the branch wins, the next block waits
6 s for the database to change over. It could use the merged layers meanwhile, if they stayed valid as the
database moves; they are now tied to its fork point.

## The cache

It holds only coins that exist where the database stands. A batch first closes it, removes what the
batch touches, and then opens it at the new position, so that a lookup which raced with the batch
cannot put a spent coin back. The batch's new coins go in too. A transaction that was sent ahead finds
those in a layer and warms nothing, and its block would otherwise read the disk after every batch.

The first version reserved the cache's 72 MB at every opening, which the fault tests do thousands of
times. It now scales with the batch.

## Opening

Opening built two header trees, with every rule checked twice, and read each index three times: 2.7 µs
a block in the store alone. Now the indexes are read and hashed on 16 threads while the batch before is
inserted, unchecked, into one tree that the store and the inventory share. What they keep for each block
is in arrays by height, which also ends the doubling of two tables with a million entries.

Keeping only recent headers in memory would make opening constant. But the slow path must not wait for
the disk, and forks are taken at any depth, so it would reach into the tracker and the header service.

A lone relay with 50 million coins and a million blocks first advertised 3.1 to 3.9 s after its start,
at a load of about 90, of which 1.7 s is the restart rule's listening. A profile showed a second lookup
in the tree for each block, and the inventory making and dropping a leaf for each. Without those,
opening fell from 2.5–4.7 s to 0.75–0.94 s (three runs each, at loads of 130 and 100). The whole start did not
follow: it took 3.6 to 3.9 s at a load of 130.

So the relay now listens while the store opens. Leaving the witnesses in the socket's queue would have needed
no thread, but a flood could push the only one out. Idle, opening takes 0.4 to 1.0 s and the start 1.9 s, so
the opening is hidden and may take nearly three times as long before the 3 s are missed.

## A block that took 4 s

With 128,000 new coins in each block, back to back, one block in a run took 4 s on a loaded machine; idle,
the worst took 0.3 to 1.1 s. The first guess was the database's writer, which ran at a low priority although
blocks wait for it at 256 MB. It now runs at the normal one. That was not the whole cause: on four cores
beside twelve busy loops, the worst block took 4.04 s before. After, it took 4.02 s in one run and 0.8 to 1.2 s
in six. The 4 s are the bridge's limit for an answer, so the stall was at least that long. It did not come
again once the logs were kept, and is not traced. The blocks of about 1 s that were looked at were the first of
their run, with an empty store.

## The long chain in the lab

`scenarios/scale/long-chain.toml` broke P2 in both of its full-size runs, from its fork of 20 blocks on: 7.1 s at
worst in the second, where P1 (0.86 s) and P4 held. The lab's clients ran 0.95 s late, and the machine waited
171 s for its host's processors over the two runs. `scenarios/faults/fork.toml`, with such a fork on a short chain
and no restart or invalid blocks, held with 4.07 s on another machine. Whether the chain's length plays a part is
not known: run both on one idle machine. Runs at a tenth of the size were void, on a busy machine.

## The first release's data

Besides the power cut at every write in `migration_test.cpp`: the first release's relay stored 1.9 million coins,
and today's was started on them and killed ten times, 0.3 to 1.7 s in. It then advertised, reported no damage, and
made a snapshot with the same digest.

## The scrub, and what it uncovered

Mending a block appends a new copy. Opening took commits in the log's order and dropped any whose parent
it had not met, so a mended block in the newest log, or from a lost log, still cost all its descendants
at the next start. Opening now keeps such commits until their parent comes.

Undo records are not scrubbed: no peer has them, and without one the database is built again from an
image. That is why a relay writes an image every 20,000 blocks although it no longer needs one to start.

## A relay beyond its peers' retention

"No progress for a while" was the simple sign, and the wrong one: a full disk looks the same, and a
snapshot makes a relay give up its history. So it asks the peers that are ahead, and acts only if all
say that they cannot continue its chain and one can continue the snapshot's. The slow path then ends,
and its supervisor starts it again. Replacing the chain under a running slow path would have needed
every part that holds a header to let go of it.

## A damaged block that nobody has

A side block finds the coins that were spent above its fork in the blocks above the fork. Seed 23011757 rots one of
those where it is the only copy, and the relay then put off a valid rival for ever. The first guess was that it should
take the block again from clients. The trace shows that none has it: the only one that did has restarted.

| Option | Verdict |
|---|---|
| Build the database again at the fork | Not built. The tip's children would then wait for the lost block, and one bad sector would cost a rebuild. |
| Drop the damaged branch | Not built. The relay has announced that work, and a peer nearly always has the block. |
| Search below the fork: its blocks, down to an image, and then the image | Kept. It changes nothing on disk. |

The search may read 20,000 blocks and a whole image; its time at that size is not measured. So the first attempt still
only asks for the block, and both a new copy and a child of the tip interrupt the search.
