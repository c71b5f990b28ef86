# neighbour-8: through a neighbour, a bridge's refill of over 16 blocks never arrives

**Open.** Rank 2. What is left of bridge-1. **Found by** a model tester, trying to break that fix.

**How it shows.** The relays lack 17 of the pool's blocks, and the pool has only a neighbour. The relays stay behind, while the bridge says
`fresh`. With 14 blocks, or on a direct path, they catch up.

**Cause,** by reading. A server keeps 128 blocks in stock, but a relay can fetch from it only the 16 of its uploads. For a block in stock it answers
`received` and does not carry it.

**Not tried yet.** Carrying a stocked block whose offer gets no receipt.

**Test.** `Cases.refill_through_neighbour`, expected to fail.
It failed in three runs of three for its finder, and passed in one later run.
