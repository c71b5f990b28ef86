# deadline-183: after a new address, a block by TCP took 11 s

**Found by** a model tester.

**Cause.** Nothing was dialled until the old connection had been silent for 10 s.

**Fix.** While the client has no way, a connection that has owed an answer for 2.5 s is dialled
again beside itself. The block then took 3.5 s at most in ten runs, on loopback.

**Test.** `Cases.tcp_late_after_new_address`.
