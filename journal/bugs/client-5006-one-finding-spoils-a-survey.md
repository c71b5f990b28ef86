# client-5006: one bad finding held all deposits

- **Found by:** a model tester.
- **How it showed:** No block became safe for an exchange whose roster lacked one relay's new key, or whose nearest relay named a false fork.
- **Cause:** One finding that could not be verified dropped its survey. A disputed survey counted as a success, so no second way was asked.
- **Fix:** Such a finding is left out, findings that come by several ways add up, and a dispute is a question in vain.
- **Tests:** `Cases.old_roster_holds_all_deposits`, `Cases.one_relay_holds_all_deposits`, `DarkMining.SoIsOneThatDisputesThem`, `DarkMining.AFindingThatCannotBeVerifiedIsLeftOut`.
