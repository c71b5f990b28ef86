# relay-44: a pool was pushed a whole block whose transactions everyone had

**Found by** `Bridge.APoolsBlockReachesNodesThatKnowItsTransactionsInFewBytes`, in three runs of four. No release had it.

**How it showed.** A keyed bridge received 75 KB for a block of 60 KB, all of which it had sent ahead itself.

**Cause.** A submitter with no key pushes the whole body. If that is complete before the relay has used the sketch, every byte counts as news. The new rule that
pushes a pool all that was unseen believed that.

**Fix.** That rule holds only if the sketch was used, which always gives the header at least.

**A wrong guess** was that the transactions had not reached the relay yet. That can happen too, and the push is then right, so the test now waits for them.
