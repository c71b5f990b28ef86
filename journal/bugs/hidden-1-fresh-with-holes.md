# hidden-1: a pool said `fresh` while blocks or its tip were missing

**Found by** model testers, and by the simulator's seed 130019903 with `--pools`.

**How it showed.** After 150 blocks with no way, a pool that came back by a hidden address said `fresh` and lacked
the first 50, in one case for good and with no `gap`. A tip that had come by the hidden address just before a
stop was not told after the restart.

**Cause.** Each address had a record of its own of what was owed, and `JointChain` had a third, which looked only
100 blocks down. The hidden address's record reached the disk before the user had the block.

**Fix.** There is one record, the user's, and every address is an ordinary client that starts from it
(`client::SharedDebt`). On a first start the first to hear a tip decides where the debt begins, and the others are
told to owe as much. So each client's own freshness, gaps and record are true of the user; the one that is furthest on
is stored. A gap is told once every address that has a way has found it. `JointChain` only merges.

**Rejected.** Widening the window, and fetching the holes for the user: that is a second copy of all that a client
does to catch up, with its older headers, forks and gaps.

**Cost.** A hidden address fetches all that the pool is owed, a first start's history included, even where the public
address has it sooner. A new hidden address begins at the block where the pool stopped.

**Tests.** `Cases.hidden_fresh_with_holes`, `Cases.hidden_hole_for_good`, `Cases.hidden_tip_lost_at_restart`.
