# operator-406: old blocks that one relay fetched counted as newly mined at all

- **Found by:** a model tester.
- **How it showed:** A new relay's link was out for 3 s in its replay. Its peers' reports went from 6,900 blocks to 13,000, and a cut of the only pool then made no incident. With no fault, an emptied relay's old side blocks made 100% of the mining 90%.
- **Cause:** Whatever a relay accepted after its resync was news, and pushed the true news out of each log.
- **Wrong guess:** That a block far below the peers' tips is old unless this relay's log has it. A model tester showed that a relay which was cut off for 300 blocks then counted as late for 101.
  And then, that the highest of the peers' first heights is the chain's. One peer on a long invalid branch then hid every new block.
- **Fix:** A block is not entered if it is over 100 below the least height that an up-to-date peer has told in this run.
- **Test:** `Cases.refill_wipes_mining_shares` and `Cases.long_cut_hides_late_relay`.
- **On its test:** `long_cut_hides_late_relay` first required exactly 300, which true lateness on a busy machine broke. A model tester judged its present bound weaker. It should count only the cut-off relay's.
