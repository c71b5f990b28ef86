# operator-325: two new relays made each other replay the chain

- **Found by:** A model tester.
- **How it showed:** Both were started before the old relays were reloaded, as the manual says, and neither used the snapshot.
- **Cause:** Each took the other's "no such snapshot" for the network's answer.
- **Fix:** A fetch is final only if an advertising peer, or every peer, had answered before it began.
- **Test:** `Cases.two_new_relays_skip_snapshot`, also with `--archive`.
