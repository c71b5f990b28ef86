# neighbour-19: serving clients handed each other an unjudged block for ever

Rank 2. **Found by** a model tester.

**How it showed.** A miner whose clock was 2.5 h fast submitted one block through a server, and left. Eight servers went on uploading it to each other, 18 to 27 MB in every 20 s.

**Cause.** A carried block that is neither saved nor rejected is offered to ever more neighbours. Each kept it for 10 s, and then took it anew from one that had got it later.

**Fix.** A server fetches a block twice at most, unless a submitter has asked for its receipts since. Carriers ask for none.

What a server carries counts toward its daily budget: see [carrying](../carrying.md).

**Test.** `Cases.unjudged_block_circles`, which failed before.
