# relay-693: a branch of over 256 MiB sometimes stalled, and `submit` outlasted its timeout

- **Found by:** `Cases.validator_large_branch_stalls/--huge`, in 2 of 8 full runs. A model tester made it certain, by letting one relay take the
  first three blocks 6 s before the other.
- **How it showed:** Both relays stopped at 138 or 139 of 285 blocks. With `--timeout 40`, `submit` still ran after 60 s without progress.
- **Cause:** The first blocks gave way, and got the last turn. Saved blocks left the submitter's window only in file order, so 128 MiB of them
  waited for those first ones, which had no room to start again. Nothing was under way, so no timeout ran.
- **Fix:** A block leaves the window as soon as it has a result. That includes one that counts as saved by its neighbours' receipts.
- **Another form:** With the validators down, each window of 512 files took a timeout of its own: 1,200 files took three. `submit` now stops at the
  first, unless a block was lately saved or shown to a validator, or the block may only be older than what the relays keep.
- **Tests:** `Cases.large_branch_stalls_when_one_relay_lags`, `Cases.submit_outlasts_its_timeout`, and the variant above, which has lost its mark.
