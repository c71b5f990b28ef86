# bridge-38: a refill of a deep fork stood still for over 40 s

**Found by** `Cases.refill_of_deep_fork`, in one of three runs of all the tests.

**How it showed.** The relays stayed at 902 of 924 for the 41 s that the case watches, where they usually need 3 to 5 s. The bridge's last line said that a block from its
node was not saved, since only the dead relay 0 held it. Nothing was lost.

**Cause.** The node's first 512 blocks were still under way as news, each waiting a minute for a second receipt. The case's set-up usually outlasts that. A second submitter
of a block only shared the first one's result, and its own terms were dropped. So the refill's probes waited for a minute and not for 3 s, its blocks went without the headers
that overtake the relays' branch, and they ended when the old submissions did.

**Fix.** `SubmitQueue` keeps each submitter's terms. A block that times out starts again for the newest submitter whose own time is not up. A refill takes over at once, and the
earlier submitter goes on after it.

**Wrong guesses.** That a longer timeout for `submit` would shorten the set-up. Submitting again from the relay's height does.

**Tests.** `Cases.refill_of_deep_fork/HURRY=1` failed 2 runs of 2 without the fix, in the same words. `SubmitQueueTest.ALaterSubmitter*` and `.OneThatTakesOver*`.
