# store-9: a sync that had failed was believed after a restart

**Found by** a model tester, on ext4 over a full thin volume.

**How it showed.** The relay was killed while a block's write-back failed. After the next reboot that
block was a hole, and the ten saved after it were out of reach.

**Cause.** Linux keeps such pages as clean and tells one caller. The next process read them from the
cache, and its sync passed with nothing to write.

**Fix.** An opening writes whatever lies beyond the newest mark again before it syncs.

**Cost.** One group is written twice after a crash.

**Test.** `LogDamage.ABlockWhoseSyncFailedIsWrittenAgainBeforeItCounts`.
