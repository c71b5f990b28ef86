# bridge-35: a node that denied `getdeploymentinfo` stopped its relay at a pruned block

- **Found by:** A model tester, trying the last fix of bridge-11, which brought it.
- **How it showed:** A relay never caught up, beside a node that allows only the calls that the manual of 0.4.0 names, as Bitcoin Core's `rpcwhitelist` can.
- **Cause:** HTTP status 403 for the new call counted as no answer, so the peers were never asked.
- **Fix:** A node that denies the call is like one that does not know it. One that gives no answer is still waited for, since it may yet say.
- **Cost:** None.
- **Tests:** `validator_pruned_only_holder --denied`, which failed before, and `RpcValidatorTest.WitnessesFromBeforeTheirTimeAreValidOnlyIfTheNodeHasJudgedThem`.
