# client-500: a `gap` took a minute or more while a relay was out of reach

- **Found by:** A model that read the limits.
- **How it showed:** A returning client that missed one running relay was `stale` for 60 s or more, though no relay had the blocks.
- **Cause:** That relay could not deny them, so the client waited for its neighbours to bring them.
- **Fix:** Its signed extent comes by way of any relay in reach, and counts as its denial. The wait remains only if it signs that it has the blocks, or signs nothing.
- **Test:** `GapsBehindAServer.AreToldSoonThoughNobodyReachesTwoRelays`.
