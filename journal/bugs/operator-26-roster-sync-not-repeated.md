# operator-26: a power cut could undo a revocation

**Found by** a model tester, by reading. Only the missing sync was shown.

**How it showed.** The data directory's sync failed while a new edition was kept. The relay said so, tried again, and synced nothing.

**Cause.** The second try found the right bytes in the file, and took that for success.

**Fix.** Such a file is written again in place, which needs no room, and is synced with its folder. A start does that too, in the background.

**Tests.** `Cases.roster_sync_not_repeated` and `Durable.AFileWithTheRightBytesIsSyncedAllTheSame`.
