# client-60: each edition of a lacking tip added a second of freshness

- **Found by:** Two model testers, each reading the fix of client-12, which brought it. No release had it.
- **How it showed:** Only in the test below. A relay that has been behind announces a tip as young. A client that lacks it could stay `fresh` for as long as if the tip were young.
- **Cause:** A tip's age may prove the tip before for one poll beyond its last proof. That limit was counted from the proof that it had itself extended.
- **Fix:** It is counted from the proof as it first stood.
- **Test:** `Freshness.FurtherEditionsOfALackingTipProveNoMoreOfTheOneBefore`.
