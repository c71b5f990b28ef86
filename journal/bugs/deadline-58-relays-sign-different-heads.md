# deadline-58: relays signed different heads

**Found by** a model tester, in `whole-network` at a twentieth.

**How it showed.** Stripes of up to three heads did not combine. The block's median client took 2.2 s, against 1.5.

**Cause.** A pool whose mempool lagged named 1.75 MB, where the relays lacked 1.15. Each relay that had the block from the pool found that too large, and used its own split.

**Fix.** A named split stands up to three times the relay's own, plus a tenth of the block. Relays can still differ near that bound, or if the pool names none.

**Wrong guess.** That the split was lost on the way up.

**Test.** `SplitsTest.APoolsOfTwiceWhatTheRelayLackedStandsIfThatWasMuch`.
