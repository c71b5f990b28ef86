# relay-9: a race's winner waited for an old side block, and an offer with no pass drew requests

**Found by** two model testers.

**How it showed.** The winning branch took 3.0 and 3.6 s while a side block 1,500 deep was validated. One
offer of 259 bytes drew 2,848.

**Cause.** Only a child of the tip interrupted a side block. An offerer's address stayed proven for as long as
the offerer was remembered.

**Fix.** Any block with more work interrupts; the winner took 0.3 s in one run. The offerer's pass is kept,
and checked again at each offer.

**Cost.** None.

**Tests.** `Cases.race_waits_behind_old_side_block`, `blind_offer_draws_more_bytes`.
