# bridge-1201: a pool's private transactions went to the relays' operators unasked

- **Found by:** a model tester.
- **How it showed:** A node whose only peer was its bridge announced 40 secrets. The bridge marked them private, and sent them all ahead. No flag stopped that.
- **Cause:** "Announced" decided what leaves, and "public" only who may see it. But a node announces its whole mempool to any peer.
- **Fix:** Only what is known to be public leaves by default. `--send-all-transactions` sends the rest, as private.
- **A trap:** An announced transaction was marked as seen when it came. `--send-templates` would then have skipped those that are now kept, so with that flag it is marked when it is sent.
- **Test:** `Cases.private_transactions_stay_in`, which failed before.
