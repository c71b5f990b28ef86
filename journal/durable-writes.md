# One way to write durably

## The problem

Five pieces of code wrote files and synced them, each in its own way: whole files, the store's directory, the header log, the client's floor and the making
of directories. A model tester compared them with fsync(2), and broke three ([store-24](bugs/store-24-write-error-between-descriptors.md),
[client-43](bugs/client-43-failed-sync-believed.md), [operator-26](bugs/operator-26-roster-sync-not-repeated.md)). [store-9](bugs/store-9-failed-sync-believed.md)
had been the same fault, mended in one place.

Linux tells of a failed write-back once, and only through descriptors that were open. It then keeps the pages as clean, so reads and later syncs both look right.

## What was chosen

`base/durable` has the only calls of `fsync` and `fdatasync` in the programs. A `DurableFile` keeps its descriptor and a copy of each change until a sync
passes. After any failure, the next sync makes all those changes again. A `Folder` remembers that its own sync failed, or that it has not been synced in
this process, and no file's sync passes until it has.

Across a restart no copy is left. Each file that changes in place therefore deals with its last change when it is opened:

| File | On opening |
|---|---|
| The block log | Writes again what lies beyond its mark. |
| The header log | Writes the last flush's records again. |
| The client's floor, a relay's roster | Are written again whole. |
| Files of two slots, RocksDB's manifest | Are dropped from the cache, and read from the device. |

The simulator's disk has the same fault. One seed in ten fails a block's sync, starts a new process on that cache, and later cuts the power.
Without the block log's second write, 11 of the first 400 seeds lose a held block.

## Options

| Option | Result |
|---|---|
| Refuse every sync until the caller has overwritten or cut off what is in doubt | Needs no copies. Not built: a store that is opened again after those pages have left the cache knows of nothing to overwrite, and would be refused for good. |
| Read the bytes back from the file, and write them again | Not built. Once the pages have left the cache, it would write the device's old bytes and call that success. |
| End the process at a failed sync | Not built. The next process has the same cache, and a relay with a full disk should go on serving. |
| Keep each file open for good | Not built. A file system with a file open for writing cannot be made read-only, and a log that was swapped on the disk would go unnoticed. So the store closes a file after its sync, and after the log's mark, which may be lost. |
| Keep a copy, and write it again in place | Chosen. |

Whether writing in place is enough was tried on ext4 over a full thin volume, with Linux 7.3. After a failed sync of 900 kB, the bytes were written
again in three ways: in place, after dropping them from the cache, and after cutting the file back. All three were whole after a remount.

## Limits

- A folder's failed sync is repeated, but its entries are not made again. That relies on the file system's journal.
- Dropping a file from the cache is a hint, which a file system with a cache of its own may ignore.
