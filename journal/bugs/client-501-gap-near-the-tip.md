# client-501: a gap that ended near the tip was never told

- **Found by:** A model tester.
- **How it showed:** A returning client stayed `stale` when the relays held exactly 100 blocks, or fewer after a shorter branch had won.
- **Cause:** No block within 100 of the tip was ever given up, the 101st included.
- **Fix:** The 101st may be. So may any block that the relays have signed as pruned.
- **Test:** `Cases.gap_near_tip_never_told`, `GapsBehindAServer.AreToldIfTheRelaysKeepExactly*`.
