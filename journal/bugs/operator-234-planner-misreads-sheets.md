# operator-234: the planner counted a "Grand Total", and overlooked weights with no heading

- **Found by:** A model tester.
- **How it showed:** Both gave wrong shares, with exit code 0.
- **Cause:** Only the name "Total" was taken for a sum, and a column with no heading was passed over.
- **Fix:** Both are refused, in whichever column the word stands. A first column with no heading is still taken for the rows' numbers.
- **Test:** `Plan.CountsNoGrandTotalAndOverlooksNoUnheadedWeights`.
