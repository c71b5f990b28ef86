# client-3: a stop soon after a tip skipped blocks

**Found by** model testers.

**How it showed.** A first start that was killed after its first `tip` line never fetched its history. A stop
just after a long absence skipped the blocks of a reorganisation. Neither told a `gap`.

**Cause.** `memory` says what is owed, and is saved later than `headers`, once the listener has had the
blocks. But it was good only with the headers of its own time: it named one block, which a new header file
lacked. And a tip with no record at all counted as complete.

**Fix.** The record names some 125 ancestors of its last block, so the fork is found with any later headers,
and saving it late is always safe. The first record, which says that nothing is delivered yet, is written
ahead of the first tip. A record of an earlier release gets its ancestors when the state is opened. With it,
new folders are flushed in their parents, and a roster that cannot be written no longer drops header records.

**Cost.** `memory` has format version 2, which earlier releases refuse, and is up to 5 KB larger. The first
tip of a first start waits for one more file. After a restart in a fork over 100 deep, up to a quarter as many
blocks again come twice.

**Tests.** `Cases.first_start_killed_skips_history`, `Cases.restart_after_absence_skips_fork`, both with their
variants, and `Anchors.ARecordThatIsOlderThanTheHeadersStillFindsAForkOfAnyDepth`.
