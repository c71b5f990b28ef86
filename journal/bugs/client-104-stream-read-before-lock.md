# client-104: overlapping restarts used one `seq` for two lines

**Found by** a model tester.

**How it showed.** A successor read `ordered` while its predecessor still ran. It omitted a `disconnect`.

**Cause.** The file was read before the state directory was locked.

**Fix.** The runner opens the stream, once it has the lock.

**Tests.** `Cases.ordered_read_before_lock`.
