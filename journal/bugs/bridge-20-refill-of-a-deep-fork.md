# bridge-20: a refill of a fork over 512 blocks deep took two minutes

**Found by** a model tester, trying to break the fix of bridge-1.

**How it showed.** The relay that showed the bridge its branch was gone, and the others held a lighter one that forked 600 or 900 deep. They got the
better one after 127 to 132 s.

**Cause.** A refill did not show the branch's headers ahead, as the node's own blocks do, so the first 512 had to time out before the rest was sent.

**Fix.** Both read the branch ahead with one `BranchScout`. The fork 900 deep then took 15 s on a busy machine.

**Tests.** `Cases.refill_of_deep_fork`, which was expected to fail before, and `RefillTest.ItsFirstBlockGoesWithTheHeadersThatOvertakeTheRelays`.

**A second cause** showed when that case failed on a very busy machine. Blocks that the lost relay had taken still counted as getting on, though the others
deferred them. They held the 32 places whose offers are repeated at full pace, so each lost or deferred offer of the refill waited 13 s. Now the last word of
the relays in reach counts, and the fork took 3 and 4 s in two runs on a busy machine.
