# client-34: while a client sought carriers, upkeep could take the tokens of its polls

**Found by** `Egress.KeepsThemWhileItSeeksCarriers`. A fix of deadline-4, in e7b340e, brought it. No run has shown a late block from it.

**Cause.** Polls that go straight leave a part of the budget to carried ones, but hellos and requests, which rank lower, did not.

**Fix.** They leave that part too. On earlier code this made `--pools` seed 28 send a burst of 757 datagrams where 700 are allowed; that seed now keeps its bound.

**Cost.** None measured.

**Test.** `Egress.KeepsThemWhileItSeeksCarriers`, which failed before.
