# A disk error is not damage

## The problem

`Disk::read` gave a failed read as the end of the file, so that a bad sector would be mended like any other damage.
One passing `EIO` on the file `base`, injected with strace, therefore made a pruning relay start again from the genesis and
delete the file. The fault tests had power cuts, full disks and flipped bytes, and never an error that goes away.

## What a test of every call found

`passing_fault_test.cpp` makes each call to the disk go wrong in turn, RocksDB's too, in four ways: one error, eight in a
row, an error after the call has taken effect (for a read, an early end), and one wrong byte. It does so while a
store opens and accepts a fork, scrubs, builds its database, and takes up a snapshot. Only the first row was expected.

| One fault in | Result before | Mended by |
|---|---|---|
| A read of the base, an index or the newest log | Blocks given up | An error throws. Wrong bytes are read again, after dropping them from the page cache. |
| A read of a table while RocksDB opens | It reports corruption, and the database is deleted | The file system remembers a failed read, and that outranks RocksDB's status. |
| A read of a table that is being ingested | **A wrong coin set, for good, with no error** | RocksDB 7.8 takes the table's bounds from an iterator without looking at its status. Those reads are made twice and compared. |
| The sync of the manifest | RocksDB removes the new table although the manifest names it, so the database really is corrupt | Any error but one in writing a table freezes the file system, as if the process had been killed. |
| A write that failed and took effect (by reading) | The database is deleted | It is opened anew before it is given up. |
| The import after a snapshot became the base (by reading) | The slow path goes on over a replaced chain | The import may fail; the next block repeats it. |
| A read of the snapshot for a peer (by reading) | The peer is sent a short answer | No answer, so the peer asks again. |
| A write of the roster that a relay keeps (by reading) | Never repeated, so a restart could undo a revocation | It is tried again every 2 s. |

The first design for the failed write kept its changes and repeated them. Opening anew needs no state, and is also the
second look that corruption needs, so it replaced that.

## Errors that stay

If errors only threw, one bad sector in the database would stop a relay for good, where before it healed itself.

| Option | Why not |
|---|---|
| Retry each read a few times, then call it damage | A path failover takes tens of seconds. It would only move the line from one error to five. |
| Let each reader decide | Six readers, and RocksDB is not ours. |
| **The disk decides**: a page that has failed three times over 60 s, while a new file can still be synced, is given as the file's end | Built. Every repair stays as it was, a minute later. |

That count lives in the process, so opening is tried again in the process, and not by the supervisor. The control
socket and the monitoring port now open before the store does, which also ends the silence of a start on a slow disk.

## On real processes

strace failed one kind of call again and again in a running relay that pruned, while it took 3,500 blocks: `pread64`, `pwrite64`,
`fdatasync`, `renameat`, `unlinkat`, `getdents64`, `newfstatat`, `openat` and `ftruncate`, 403 to 3,200 times each. Every time it reached the
tip without a restart, kept its database, and opened intact afterwards. With every third `fsync` failing it reached the tip too, but too slowly for the rest of the run.

With every read of the newest log failing, a relay gave its status after 0.4 s, called the log damaged after 60 s, and
advertised again at 63 s. A client whose state directory failed one call at its start, 18 calls in turn, had its tip
at the next start each time, so the client was left as it is.
