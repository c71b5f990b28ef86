# client-522: a relay whose validator lagged stopped a huge branch

- **Found by:** `Cases.validator_large_branch_stalls` with `--huge`, which failed now and then.
- **How it showed:** The nodes were shown 198 and 285 of 285 blocks, and nothing more was saved.
- **Cause:** The submitter set the middle of the branch aside on one relay's word. The other never got it, so the lowest blocks were not saved, and kept their places.
- **Fix:** A withheld block that only one relay has held for 3 s gives way to those set aside. That relay so gets the whole branch, and passes it on.
- **Weighed:** To wait for two relays' word. A submitter may reach only one.
- **Tests:** That case with `--huge --late`, and `SubmitWindow.ABranchOfAnySizeIsSavedInOneGo`.
