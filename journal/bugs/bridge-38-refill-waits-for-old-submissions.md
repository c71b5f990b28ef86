# bridge-38: a refill of a deep fork can stand still for over 40 s

**Open.** Rank 2. **Found by** `Cases.refill_of_deep_fork`, in one of three runs of all the tests.

**How it showed.** The relays stayed at 902 of 924 for the 41 s that the case watches, where they usually need 3 to 5 s. The bridge's last line said that a block from its
node was not saved, since only the dead relay 0 held it. Nothing was lost.

**Likely cause,** from that line and the run's length. The case's set-up usually takes a minute, because the bridge's first 512 submissions must time out. In this run it took
under half of that. So those submissions were probably still under way when the other relays came back on a deep rival branch, and kept the window full until their own timeouts.

**Tried.** Alone, the case passed 8 of 8 runs, as it did on 6f7cb8e. A copy that gives `submit` more time in the set-up passed 3 of 3 on each, and did not shorten the set-up.
So the cause is not confirmed, and it is not known whether 6f7cb8e has the fault. No fix was tried.

**Test.** None shows it at will. The case is unchanged and unmarked, so it can fail again.
