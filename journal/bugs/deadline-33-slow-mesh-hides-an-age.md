# deadline-33: a slow mesh makes a seldom polled relay's block look new

**Open.** Rank 3. **Found by** a model tester.

**How it shows.** One relay announces a block 2.5 s before the others get it. A node has no notices from that relay, loses no poll, and cannot get the block.
It still says `fresh` after the 6 s of P8. It stops within 4.5 s of hearing of the block.

**Cause.** The node polls that relay every 3 s. The others tell of the block at about the time at which it does, which is just how a new block looks.

**Not tried.** The node could date every block from the oldest last answer of any relay. Any block that takes 2.8 s would then show as `stale`, or 1.8 s where
relays are crowded, which is most nodes in every herd. An answer that said how long its relay has had the tip would cost nothing of the kind, but needs a new field.

**Test.** `Staleness.ASlowMeshMakesNoBlockLookNew`, expected to fail.
