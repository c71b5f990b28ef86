# neighbour-5107: a volunteer had no checkpoint to give

- **Found by** a model tester's record of a run under faults.
- **How it showed:** A shorter branch won, and two of three relays changed their keys. New clients behind a `fresh` volunteer had no tip after 25 s.
- **Cause:** The old certificate was void, and the new one lay below the volunteer's root. So it was dropped at each review, as being of another chain.
- **Fix:** A certificate below the root makes the volunteer read older headers.
- **Test:** `Cases.key_change_leaves_server_without_checkpoint`.
