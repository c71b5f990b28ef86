# store-152: a floor's copy that could not be written counted as written

**Found by** a model tester.

**How it showed.** With `floor_dir` read-only for three blocks, a relay announced work 12, and after a restore of its
data directory work 6.

**Cause.** The host dropped the write's result. So it did for the peers' announcements, the rejected branches, the
certificate and the roster's copy. A folder that failed at the start was never opened again.

**Fix.** Each write gives a `[[nodiscard]]` result, and one `Rewriter` repeats a record's newest content until it is
durable. Work is announced only once its copy is. The copy has left the validation thread, so a `floor_dir` that hangs
delays validation by a second at most.

**Cost.** A relay that cannot write to `floor_dir` announces nothing new, and after a start nothing at all. Its status
says so. One case had expected such a relay to be ready.

**Test.** `Cases.failed_floor_copy_counts_as_written`.

**A fault of the first fix,** found by another model tester: the copy on a disk that was mounted late was replaced
unread. The slow path now starts again and heeds it. A relay whose default folder is read-only and never had a copy runs
without one, as earlier releases did (`Cases.late_floor_dir_is_overwritten`).
