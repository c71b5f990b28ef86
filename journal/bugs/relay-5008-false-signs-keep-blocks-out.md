# relay-5008: a pool's false signs kept blocks out

- **Found by:** a model tester.
- **How it showed:** One pool sent each relay 150,000 signs a second with a wrong signature, and another's blocks took over 20 s.
- **Cause:** The checks were charged to nobody, and some signs were passed on unchecked.
- **Fix:** Each check is charged to its sender, and so is each finding and page of claims for a peer. Only what has been checked is passed on.
- **Tests:** `Cases.pools_false_signs_keep_blocks_out`.
