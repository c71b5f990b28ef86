# operator-625: the steps for a stolen signer turned 2 of 3 into 3 of 3

- **Found by:** A model tester.
- **How it showed:** After `add-signer` and `remove-signer`, the next lost key would have meant starting again.
- **Cause:** The first raised the quorum to a majority of four. Since operator-227 the second did not lower it, as it could not tell that from a quorum that somebody had set.
- **Fix:** A quorum that `add-signer` has raised in a signed roster is left out of the file, which means a majority, until somebody signs or sets it. Only such a one falls again, and not below the one in force.
- **Test:** `SignedRoster.SignersWhoAreAddedFirstRaiseNoQuorum`.
- **Left,** as a model tester showed: removing the old key first turns 2 of 4 into 3 of 4, as in 351a803d.
