# deadline-382: uploads waited for takers that could not use the uplink

- **Found by:** The simulator's seeds, once other fixes had moved their timing.
- **How it showed:** In `--pools` seed 82 and `--rogues` seed 11, a block was 0.1 and 0.3 s late at the first relay. In `--pools` seed 36 a pool sent 588 polls a second.
- **Cause:** A block that may go only to certain relays waited for the lease of another. A neighbour that never got its samples went before the relays for ever. A pool that heard nothing polled in three sessions, also in the hurried polls of a submitter.
- **Fix:** Such a block ignores that lease. Such a neighbour loses its lead after a second. Unless the relay seems to be there, only about the regular polls go in three sessions.
- **Test:** Those seeds, in `Seeds.*`.
