# operator-408: a drained relay raised the alerts of a hijack

- **Found by:** a model tester.
- **How it showed:** 45 s after `drain`, `TesseraLargePoolSilent` and `TesseraMiningCutOff` fired, although the pool was `fresh`.
- **Cause:** The relay counted the silence of pools that it had sent away itself.
- **Fix:** It does not count that while it drains, as it does not while it resyncs.
- **Test:** `Cases.site_drain_raises_hijack_alerts`.
