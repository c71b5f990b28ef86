# operator-621: a client that a draining site kept was shown as lost

- **Found by:** A model tester.
- **How it showed:** A pool reached only the relay that drained. It stayed `fresh`, and the other relays showed an incident with all mining power unheard.
- **Cause:** The site dropped each first poll whole, and answered only the marked repeat. Reports, renewals and questions for the roster ride only on a first poll.
- **Fix:** It takes the riders of a poll that it does not answer.
- **Test:** `Cases.drain_mutes_kept_clients`.
