# bridge-20: a refill of a fork over 512 blocks deep takes two minutes

**Open.** Rank 3. **Found by** a model tester, trying to break the fix of bridge-1.

**How it shows.** The relay that showed the bridge its branch is gone, and the others hold a lighter one that forks 600 or 900 deep. They get the
better one after 127 to 132 s. A restarted bridge takes 3 s.

**Cause,** by reading. A refill does not show the branch's headers ahead, as the node's own blocks do, so the first 512 must time out before the rest is sent.

**Test.** `Cases.refill_of_deep_fork`, expected to fail.
