# operator-5003: a pool was named by its place on the roster

- **Found by:** a model tester.
- **How it showed:** Removing closed pools made a dark pool with 60% count as heard, and invented incidents.
- **Cause:** The keyring gave each sender's index, and takes a new roster a moment before the slow path does. Three guards checked only that the index was in range.
- **Fix:** The keyring gives the mark of the pool's name. Its table has 3 MB for 2.
- **Tests:** `Cases.removing_a_pool_hides_dark_pool`, `Admission.TheKeyringTellsEveryMemberOfALargeRosterApart`.
