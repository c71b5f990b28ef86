# deadline-33: a slow mesh makes a seldom polled relay's block look new

**Fixed.** Rank 3. **Found by** a model tester.

**How it showed.** One relay announced a block 2.5 s before the others got it. A node had no notices from that relay, lost no poll, and could not get the block.
It still said `fresh` after the 6 s of P8.

**Cause.** The node polls that relay every 3 s. The others told of the block at about the time at which it did, which is just how a new block looks.

**Fix.** An announcement now says how long its relay has had the tip (`wire/tip_age.h`), and the client counts the 6 s from then. That replaces the guess by
how late the relay was asked. A block that the relay never told of, below the tip, is dated from the relay's last answer.

**Options weighed, and not built.**

- Dating every block from the oldest last answer of any relay makes any block that takes 2.8 s show as `stale`.
- A new field would make released clients drop the announcement, since they parse it exactly.
- A second datagram beside the poll's reply can be lost alone, which brings the wrong answer back.

The edition was 64 random bits, of which half are enough. So the time is in its other half: signed, in the same datagram, and with the layout unchanged. A relay of an
older release thereby reports an age of days, and its tips are dated from its last answer, which is the cautious side.

**Test.** `Staleness.ASlowMeshMakesNoBlockLookNew`, which failed before. `Staleness.ANewTipMakesItsParentLookNoNewer` guards the block below the tip.
