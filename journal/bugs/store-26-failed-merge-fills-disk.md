# store-26: a merge without room filled the disk every second

**Found by** a model tester.

**How it showed.** An idle relay with over 100 MB free wrote 29 to 47 MB/s, and held blocks back for up to 2.3 s.

**Cause.** The store gave RocksDB a full disk as a retryable error, for which version 7.8 starts the merge again after a second, without end. Each try took all room.

**Fix.** A failed merge now ends all merging until a later batch opens the database anew. And a merge stops 32 MB short of a full disk.

**A sibling.** A rebuild from an image that filled the disk kept that room, and each waiting block started it again five times a second. It now gives the room
back, and is repeated only when there is more.

**Tests.** `Cases.failed_merge_fills_disk` and `Rebuild.ThatFillsTheDiskGivesTheRoomBackAndWaitsForMore`.
