# relay-6: after a fourfold retargeting a relay that was behind said that it was ready

**Found by** a model tester.

**How it showed.** 12 s after its peers had three more blocks, the relay's status was 0 and its client
`fresh`.

**Cause.** `comparable_work` compared amounts of work, which are rounded down: 4 × 16,384 < 65,537. So no
peer's tip counted as real.

**Fix.** It compares targets, rounded as a retargeting rounds them; intake and carriers use it too. A peer's
tip also counts if its bits are those due after its known parent, or if the relay's own tip is over a period
old, since the target may then have been eased twice.

**Cost.** None.

**Tests.** `Cases.easier_retarget_hides_lag`.
