# operator-224: stopping a pool's client of 0.4.0 was an incident

- **Found by:** A model tester.
- **How it showed:** Under upgraded relays, SIGTERM to such a client raised a lasting incident.
- **Cause:** It cannot say that it leaves, and a silent pool is grounds by itself.
- **Fix:** Of the silent pools with such clients, the largest is left out of the grounds. So one operator's stop raises nothing, and a hijack of two still shows.
- **Cost:** A hijack of one such pool alone shows only in `TesseraLargePoolSilent`.
- **Test:** `Incidence.OnePoolThatCannotSayThatItStopsIsNoGroundsButTwoAre`.
