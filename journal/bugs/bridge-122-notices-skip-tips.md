# bridge-122: ZeroMQ and `--on-header` skipped tips

**Fixed.** **Found by** two model testers.

**How it showed.** After a relay had told of a block and lost it, its rival brought no notice. A tip whose empty child arrived first got no
`rawblock`.

**Cause.** `Notifier` compared only work, in the order of arrival.

**Fix.** A rival with equal work is news until one of the two is the tip. A block that does not build on the last one published is kept, and
published if it becomes the tip.

**Cost.** A new client's first `rawblock` waits for its first tip, since a parent may still be on its way.

**Test.** `NotifierTest.ARivalIsNewsUntilOneOfThemIsTheTip`, `NotifierTest.EachTipsBodyIsPublishedThoughItsChildCameFirst`.
