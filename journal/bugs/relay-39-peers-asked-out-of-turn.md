# relay-39: a relay may never ask the one peer that can give a second receipt

**Fixed.** Rank 3. **Found by** `FullMesh.OneThatIsReachedFindsTheOnlyPeerThatCanSave`, when two more datagrams on the mesh changed its timing.

**How it showed.** Six of eight relays had full disks. A pool that reached only relay 0 was not told `saved` within 2 s, although relay 7 held the block.

**Cause.** For each offer the relay asks its nearest peer, and one other in turn. The turns went through the peers sorted by round trip, and that order changes
with every heartbeat. Eight turns asked relays 2, 3, 4, 4, 4, 6, 3 and 3.

**Fix.** The turns go by the peers' numbers.

**Test.** That story, which failed before the fix.
