# neighbour-8: through a neighbour, a bridge's refill of over 16 blocks never arrived

Rank 2. What was left of bridge-1. **Found by** a model tester, trying to break that fix.

**How it showed.** The relays lacked 17 of the pool's blocks, and the pool had only a neighbour. The relays stayed behind, while the bridge said
`fresh`. With 14 blocks, or on a direct path, they caught up.

**Cause.** A server answers `received` for the 128 blocks of its stock and passes the offer on, but a relay could fetch from it only the 16 of its uploads.
Beyond the stock there were two more. A block of the server's own chain over 100 deep was taken for a cheap fork, and deferred. And the bridge's search for the
relays' tip, whose steps grow fourfold, gave up when one passed its oldest header.

**Fix.** Uploads fall back on the stock. A block that a relay has stood for is always worth fetching. The search tries the oldest header before it ends.
The 200 blocks then took 77 and 104 s, since their offers went up in any order. So a block that the relays in reach are known to lack now counts as new, and is carried in the order of its branch.

**Test.** `Cases.refill_through_neighbour`, which failed before. With `MISSED=200` it failed until the search was mended too.
