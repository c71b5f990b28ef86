# operator-229: `watchlist` allowed only one of a prefix's origins

- **Found by:** A model tester.
- **How it showed:** For `64501_64502` it listed the first, so BGPalerter would take the second for a hijacker.
- **Cause:** The AS map kept one origin, which is all that the directory needs.
- **Fix:** It keeps all origins of a shared prefix, from one line or from several.
- **Test:** `Incidence.TheWatchlistAllowsEveryOriginOfAPrefix`.
