# relay-5405: one invalid block kept the winning branch out

- **Found by:** a model tester's random runs.
- **How it showed:** With `difficulty = "validator"`, relays had rejected a block. A valid branch then overtook the tip with easy blocks, and was never fetched. `submit` said that it showed less work.
- **Cause:** `DeepForks` compared a cheap header with the best header, which may be rejected or have no body.
- **Fix:** It compares with the validated tip, as for any other header. Each sender may so show one cheap header at each tip.
- **Wrong guess:** That the comparison alone would do. One cheap header above the tip then let in any number of siblings, which `DeepForks.HeadersThatHaveSteppedDown*` caught.
- **Left:** A cheap branch that does have less work gets the same reason as a deep one, "forks over 100 blocks below the tip". Clients match that text.
- **Test:** `Cases.invalid_block_keeps_winner_out`.
