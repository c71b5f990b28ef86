# relay-5005: a deep rival, and an unjudged one after restarts, held nothing

- **Found by:** a model tester.
- **How it showed:** A rival that forked 105 blocks down and was one behind raised no hold. Nor did an unjudged one after a rolling restart.
- **Cause:** A finding named only branches in the header tree or the quarantine. A deep fork's headers wait outside the tree, and the quarantine is not stored.
- **Fix:** A deep fork is named by its headers once they come near the tip. The forks that a relay names are in its record, and at a start it takes those that two peers name.
- **Tests:** `Cases.deep_rival_holds_nothing`, `Cases.restarted_relays_forget_unjudged_rival`, `Returning.*`.
