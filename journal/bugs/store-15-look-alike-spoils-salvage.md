# store-15: one look-alike in a block makes the search behind damage drop sound blocks

Rank 3. **Found by** a model tester, trying to break the fixes of store-1 and store-5.

**How it shows.** A block's coinbase carries a copy of a commit record, and each relay has a damaged frame below that block. Both
stop at height 8 of 30 and stay silent, although each block is sound on one of them.

**Cause.** In `salvage`, a frame that lies inside another still claims the bytes before it, so the real commits there do not count.

**Fix.** Behind damage the log is first read backwards from its mark, since each commit says where its block begins. Those records are real,
whatever claims them. Between the first damage and the last, what lies inside a sound record makes no claim. Reading backwards alone would
have let a look-alike pass that ends in zeros where the real commit was wiped, so it takes no record inside which another ends.

**What it costs.** The records between two damaged places are read twice. If the block with the look-alikes is itself damaged, and a commit
above it too, sound blocks between them may still be dropped. They come from a peer.

**Tests.** `Cases.look_alike_spoils_salvage` and `LogDamage.LookAlikesInsideABlockCostNoOtherBlock`, which both fail without the fix.
