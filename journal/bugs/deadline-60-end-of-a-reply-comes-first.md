# deadline-60: a small port sent the end of a reply first

**Found by** a model tester, in `whole-network` at a twentieth.

**How it showed.** Of 2,977 full replies from relays, 340 ended out of order. A far client then made requests of a quarter of the size.

**Cause.** Under about 520 Mbit/s a reply takes several turns, and two threads sent them at once. The end closes a request, so the rest counted as lost.

**Fix.** After such a turn the next waits for a quarter of its time on the port.

**Test.** `Serving.NoThreadSendsTheEndOfAReplyWhileAnotherSendsItsStart`.
