# test-200: a pool asks for a block that is about to be pushed

**Open. Found by** `PoolPush.APoolNeedNotAskForABlockThatWasMostlyUnseen`, whose count of requests [was taken out](../eased-tests.md).

**How it shows.** The pool sends two requests that it does not need. No deadline is missed.

**Cause,** as given when the count was taken out: another relay tells it of the block before the one that pushes.
To wait for the push would make a pool late whenever that relay has failed, so it was not built.

**Test.** That count is back, and is expected to fail.
