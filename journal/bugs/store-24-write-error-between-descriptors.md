# store-24: a `saved` block was on one disk only

**Found by** a model tester, from fsync(2), and then shown on ext4 over a full thin volume.

**How it showed.** A block's write-back failed while it was being validated, and the log's inode left the cache. The sync passed, the relay signed its
receipt, and the block was lost with the other relay's disk.

**Cause.** The store opened a new descriptor for each write and each sync. Linux promises an error only to descriptors that were open when it happened.

**Fix.** [One way to write durably](../durable-writes.md). A file stays open from its first change to its sync.

**Tests.** `Cases.write_error_lost_between_descriptors`, `Durable.*` and `RealDisk.KeepsAFileOpenFromItsFirstChangeToItsSyncAndNoLonger`.
