# client-34: while a client seeks carriers, upkeep can take the tokens of its polls

**Open.** Rank 3. **Found by** `Egress.KeepsThemWhileItSeeksCarriers`, which is expected to fail. A fix of deadline-4, in e7b340e, brought it.

**Cause.** Polls that go straight leave a part of the budget to carried ones, but hellos and requests, which rank lower, do not. Each relay's
poll that is due still leaves with no token. No run has shown a late block from it.

**Tried.** Having those leave that part too. The test then passes, but `--pools` seed 28 sends a burst of 757 datagrams where 700 are allowed
(deadline-9), so that must be mended first.
