# deadline-168: an emptied relay refilled slowly from one far, lossy peer

**Found by** `tessera-sim --impostors --seed 910402071`. It was a part of deadline-9.

**How it showed.** With a round trip of 200 ms and 3% loss, 1,200 small blocks took 2.3 to 4.8 s in 24 simulated runs.
P4 allows 3 s.

**Cause.** The window of questions stops growing at a loss of 6%, which is 3% each way.

**Fix.** Among relays it is at least 1,024 small blocks, whose questions are paced anyway. The same runs take 1.9 to 2.7
s.

**Test.** `FarPeer.*`.
