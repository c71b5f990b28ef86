# relay-693: a branch of over 256 MiB sometimes stalls

- **State:** Open. No fix has been tried since that of client-522.
- **Found by:** `Cases.validator_large_branch_stalls/--huge`, in 2 of 8 full runs.
- **How it showed:** Both validators had been shown all 285 blocks, but 120 s later not both relays had the branch. With one validator late, a model tester saw `submit` run past twice its timeout, in 2 of 4 runs.
- **Cause:** Not traced. By reading, `submit` takes blocks out of its window only in file order, so those that have given way may get no room again.
- **Test:** That variant, with its limits unchanged. Its verdict is marked as expected to fail.
