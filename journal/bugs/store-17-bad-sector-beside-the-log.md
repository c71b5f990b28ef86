# store-17: one bad sector in a small file kept a relay down for good

Rank 2. **Found by** a model tester, on ext4 over a device whose sectors can go bad. The fix of store-8 had brought it.

**How it showed.** With a bad sector in `witnessed` or in the floor's copy, the slow path ended at each start, 77 times in 150 s.
A bad sector in `signed-roster`, or in its copy, kept the relay from starting at all.

**Cause.** A sector counts as lost after a minute of failures, but that count lives in the process, and these two files were read outside
the loop that keeps the process trying. Their slots are also written in place, which fails on a page that cannot be read.

**Fix.** They are read in the store's loop, so the status names the error, and after a minute the slot counts as damaged. A slot file that
cannot be written in place is replaced. Of the two copies of the editions, one that can be read is enough. With the tester's script the relay
was ready after 63 s.

A second model tester put the copy on a read-only disk. A sector counted as lost only if a file could be made beside it, so the relay waited for ever.
Only the store's own directory is now asked to show that (`Cases.bad_sector_in_read_only_floor_dir`, which fails without that).

**Tests.** `Cases.unreadable_small_file`, whose four variants fail without the fix; `SlotFile.IsReplacedIfItCannotBeWrittenInPlace`.
