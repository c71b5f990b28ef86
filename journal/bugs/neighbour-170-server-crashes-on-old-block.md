# neighbour-170: a neighbour's question about an old block ended a serving client

**Found by** a model tester.

**How it showed.** A server that had missed 16,000 blocks died of SIGSEGV just after its return.

**Cause.** It had taken a new header tree from a checkpoint, and its stock still held blocks below
the new root. `WordDesk` read the height of such a block from a null entry.

**Fix.** The stock holds a block only while the tree has its header. So a question about it is an
order, which has the older headers read. The other look-ups in a client's tree were read for the same
mistake, and none was found: downloads, the block table and catch-up offers end with their tree.

**Test.** `Checkpoints.AServerThatTakesANewTreeStillGivesTheBlocksThatItHeldBefore`.
