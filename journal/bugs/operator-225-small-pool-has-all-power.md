# operator-225: a pool with 1% of the blocks was shown with 100%

- **Found by:** A model tester.
- **How it showed:** Miners without a key had the other 99%. The pool's crash was an incident of all mining power.
- **Cause:** Blocks of no known pool were left out of the total, in the relay and in `alerts.yml`. The alerts also took the blocks offered at one relay for all.
- **Fix:** The relay counts all blocks. The alerts divide a pool's blocks at its nearest relay by the growth of the chain.
- **Second look:** A model tester showed that 3,000 old blocks, given to a new network, then hid a pool of 40% for hours. Such a load now counts for 100 blocks (`Incidence.TheChainsPastHidesNoLargePool`). The alerts took the growth from the shortest series, and then from the longest, which a relay that catches up stretches. They now take it from the highest tip.
- **Test:** `Incidence.BlocksOfUnknownMinersCountInThePoolsShares`, and a group in `packaging/alerts_test.yml`.
