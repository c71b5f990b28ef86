# client-114: a submission with no timeout hung the runner

**Found by** a model tester.

**How it showed.** With `Duration::max()` the client spun, and did not stop.

**Cause.** The deadline overflowed, so the submission timed out and began again without end.

**Fix.** The queue bounds a timeout by ten years.

**Tests.** `SubmitQueueTest.AnEndlessTimeoutLiesInTheFuture`.
