# neighbour-16: through a neighbour, relays on a shorter deep fork are not refilled

**Open.** Rank 2. What is left of neighbour-8. **Found by** a model tester, trying to break that fix.

**How it shows.** The relays in reach are on a branch with less work that forks 150 deep, and the pool has only a neighbour, which has the better one. After 76 s, and
in one run 151 s, they had not moved. The bridge says `fresh`, and its new blocks are not saved. A fork 60 deep took 6 s, and a direct path 3 s.

**Cause,** by reading. The relays defer such a fork until they are shown its headers. A server asks for pages only of a branch that it does not know, and takes blocks with
less work than the relays' tip for ones that they hold.

**Not tried yet.** Telling what the relays lack by their tip's chain, and showing them the branch from the server's own headers.

**Test.** `Cases.deep_refill_through_neighbour`, expected to fail.
