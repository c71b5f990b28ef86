# hidden-1203: a block that the relays had lost left from the hidden address too late

- **Found by:** `tessera-sim --pools`, seed 1300007679.
- **How it showed:** The only relay with a side block lost it. The pool sent it again after 12.5 s, where P1 allows 12.
- **Cause:** The block left 7 s after the hidden client had heard that all relays in reach lacked it. It was cut off from them for a while, and heard that 5.5 s after the loss.
- **Fix:** The 7 s count from when a relay last stood for the block. The lack must still have been seen for 3 s.
- **Cost:** None was seen. In 600 seeds 1,058 blocks left from a hidden address, and 1,060 on a slightly older commit without this.
- **Test:** `Seed.ThatOnceFailedSendsALostBlockAgainFromAHiddenAddress`, whose seed failed before.
