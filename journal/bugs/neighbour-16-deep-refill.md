# neighbour-16: through a neighbour, relays on a shorter deep fork were not refilled

Rank 2. What was left of neighbour-8. **Found by** a model tester, trying to break that fix.

**How it showed.** The relays in reach were on a branch with less work that forks 150 deep, and the pool had only a neighbour, which had
seen all or part of the better one. After 76 s they had not moved, and the pool's new blocks were not saved.

**Cause.** The relays defer such a fork until they are shown its headers. A server asked for pages only of a branch that it did not know, and took
each block with less work than the relays' tip for one that they hold.

**Fix.** A server tells what the relays lack by their tip's chain. It carries such blocks in order, with the headers that lead on to more work than
theirs, from its tree and from what it has been offered. If those do not suffice it asks for pages. A bridge behind neighbours reads
headers ahead up to its own tip's work, and no longer only the first 2,000.

**Wrong guess.** Pages alone. A block that is under way already keeps the options of its first submission, which may have no branch. With a server that had seen 120 blocks,
nothing moved until those had timed out, which took 53 to 69 s.

A block that has just been saved is not taken again. At first one receipt counted for that. A model tester showed that this keeps the block from a second relay
(`Cases.second_relay_through_neighbour`).

**Cost.** None. Through one server 400 empty blocks took 33 s. Through two they took 50 s in one run, and over 76 s in another.

**Test.** `Cases.deep_refill_through_neighbour`, with variants for two hops and for a server that has seen a part. Those two failed before too.
