# store-12: a relay that caught up pruned the winning branch's fork

**Found by** a model tester.

**How it showed.** Restarted after a deep reorganisation, a pruning relay replayed the loser first, pruned
along it, and could never take the winner.

**Cause.** The base followed the held tip alone.

**Fix.** The base stays at or below the fork of any heard peer's tip whose headers show more work. During a
resync it also waits for those headers (`mesh/pruning_limit`).

**Cost.** More than 2N blocks are kept for that while.

**Test.** `Cases.catch_up_prunes_into_dead_branch`.
