# store-21: a short cut during a catch-up let pruning pass a fork

**Found by** a model tester.

**How it showed.** A pruning relay was cut off for 4 s while it validated the winner of a deep fork. It pruned the block from which
that forks, and stayed on the dead branch for good.

**Cause.** The limit of store-12 counted only peers that are heard.

**Fix.** A peer's last holdings count until the relay has as much work.

**Cost.** None.

**Tests.** `Cases.cut_lets_pruning_pass_fork`, the tester's script, which failed before.
