# store-1: blocks saved behind mended damage were lost at the next restart

**Found by** a model tester.

**How it showed.** The scrub mended a flipped bit in the newest log. Ten more blocks were saved, and a
restart came back without them. The same followed a log that was cut or removed.

**Cause.** Damage found while running only marked the block. Writing went on in the same log, and an
opening's scan ended at the first bad frame.

**Fix.** A failed read of the newest log, or a log that has become shorter, ends that log. Its index
comes from memory. A scan now also searches on behind a bad frame (`store/log_file`), so logs that
earlier releases left in this state open whole, apart from the blocks that were hit.

**Wrong guesses.** Taking the next sound frame would take records that a miner has put into a block.
Walking back from the mark is safe, but ends at the first damaged commit. So every look-alike is
collected, and none counts that another frame or commit claims to enclose. A forgery needs both its
block's frame and its commit lost, and the bytes between them not. A miner can make the search give up
records, which are then fetched as before.

**Cost.** One `fstatat` for each write.

**Tests.** `Cases.saved_behind_mended_damage_lost`, `LogDamage.*`.
