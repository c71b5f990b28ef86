# deadline-30: beside false sizes and heavy loss, a true download stands still

**Found by** `tessera-sim --rogues --seed 530012316`. Rank 2. **Open.**

**What shows.** A serving client loses half of its datagrams to and from the relays, and one relay announces false sizes. It has a sound chain, but lacks one
block when the run ends, over 10 s later. It says `stale`.

**What the trace shows.** The download of the true size gets three of five pieces. Its request for the rest is lost, and it asks nobody again, although a
neighbour and three relays describe the block. Requests for the two blocks above it go on all that time, although the client has both.

**Cause.** Not found. The wait for a rival was ruled out by reading, since it needs another header. Whether those requests hold the link or the budget was not
tested, and no fix was tried.

**Test.** `Seed.ThatFailsDeliversABlockBeside*`, expected to fail. No story shows it.
