# client-106: an ordered follower was `fresh` without its lines, and when it was cut off

**Found by** a model tester.

**How it showed.** A first start said `fresh` with its stream at height 13 of 150. And when the disk stalled during the stream's save, `stale` came after 15 s.

**Cause.** The runner, the reporter and the printer each had a say in the status, and none knew how far the stream was. The stream synced on the thread that prints the status.

**Fix.** `UserStatus` alone decides what the listener and the snapshot give, from the client's status and from what the user has been told. The stream is saved on the disk's thread, and its note after each line is waited for by 0.4 s at most.

**Cost.** A first ordered start is `stale` until it has its history. A kill on a stalled disk may repeat more than one line.

**Tests.** `Cases.ordered_fresh_before_its_lines` and `Cases.ordered_stalled_disk_hides_stale`.
