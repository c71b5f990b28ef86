# client-3801: replayed lists of a restarted relay's old forecast drew a storm of pages

- **Found by:** seed 380002043, the only one of 3,000 plain seeds that failed. 52713099 has it too. Fixed.
- **How it showed:** A relay restarted, and its old datagrams were replayed to a pool. The pool asked for one page of 183 kB at every round trip, and drew 1,800 datagrams in a quarter of a second of virtual time.
- **Cause:** A list of another forecast cancels the downloads of pages. The old forecast's lists and the new one's came by turns.
- **Fix:** One upstream can change the forecast only once a second. The relay then sends that pool 355 datagrams of data in the whole run.
- **Not chosen:** To ignore the forecast that was left. Their numbers have no order, so one replay of a still older list would have shut out the true one.
- **What is left:** Replays can still keep a client's pages from coming. Its blocks then come without a recipe.
- **Test:** `Seed.ReplayedListsOfARestartedRelay*`.
