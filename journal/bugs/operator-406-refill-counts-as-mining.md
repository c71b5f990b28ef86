# operator-406: old blocks that one relay fetched counted as newly mined at all

- **Found by:** a model tester.
- **How it showed:** A new relay's link was out for 3 s in its replay. Its peers' reports went from 6,900 blocks to 13,000, and a cut of the only pool then made no incident. With no fault, an emptied relay's old side blocks made 100% of the mining 90%.
- **Cause:** Whatever a relay accepted after its resync was news, and pushed the true news out of each log.
- **Fix:** A block over 100 below the tips of half the peers is entered only if it reached the network while this relay ran.
- **Test:** `Cases.refill_wipes_mining_shares`.
