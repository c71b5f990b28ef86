# relay-12: a relay whose clock was a minute slow held back a block that the others had saved

**Found by** a model tester.

**How it showed.** A block stamped 10 s inside the two-hour limit, and its child, reached that relay after 49
s.

**Cause.** Each relay applied the limit by its own clock, though one that is under two hours slow counts as
live.

**Fix.** The limit goes by the median of the relays' clocks, read from their announcements, if that is ahead
by less than two hours. A fixed slack for peers' blocks was rejected: one lying peer could have used it.

**Cost.** Of two relays, or when only one peer is heard, that peer can move the limit by up to two hours.

**Tests.** `Cases.early_block_slow_relay`.
