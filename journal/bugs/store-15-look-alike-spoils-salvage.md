# store-15: one look-alike in a block makes the search behind damage drop sound blocks

**Open.** Rank 3. **Found by** a model tester, trying to break the fixes of store-1 and store-5.

**How it shows.** A block's coinbase carries a copy of a commit record, and each relay has a damaged frame below that block. Both
stop at height 8 of 30 and stay silent, although each block is sound on one of them.

**Cause.** In `salvage`, a frame that lies inside another still claims the bytes before it, so the real commits there do not count.

**Not tried yet.** Finding one real record behind the damage, a body whose checksum holds with a commit that names it, and walking on from there.

**Test.** `Cases.look_alike_spoils_salvage`, expected to fail.
