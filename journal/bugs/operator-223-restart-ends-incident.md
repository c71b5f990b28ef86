# operator-223: a victim's restart ended its incident

- **Found by:** A model tester.
- **How it showed:** A hijacked pool restarted its client. The relays told `end`, and later a second `begin`.
- **Cause:** A client that said that it leaves was taken out of its incident at once, and had no heir.
- **Fix:** It keeps its place for a minute, and an heir takes that over.
- **Cost:** An incident whose last victim stops ends a minute later.
- **Second look:** A model tester showed that a pool's standby did not count as the heir of a client that was killed. It does now (`Incidence.APoolWhoseStandbyGoesOnIsNoVictim`). Keeping silent pools past a day was tried and undone: a site that is switched off never left.
- **Test:** `Incidence.ARestartOfItsVictimDoesNotEndItButAStopDoes`.
