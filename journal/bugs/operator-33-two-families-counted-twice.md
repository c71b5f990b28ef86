# operator-33: a client with IPv4 and IPv6 was counted twice

**Found by** a model tester, in the README's trial.

**How it showed.** After about 15 s, `status --all` counted two nodes as three or four. The double never said that it was leaving, so a stop looked like a loss.

**Cause.** A socket that renews three times with no report is taken for a client of an earlier release. A new client renews from one address, and
reports on whichever poll leaves next, which may be from the other.

**Fix.** Renewals do not count while their session reports. So an old site of a pool is not counted beside a new one with the same key.

**Wrong guess.** That the doubles were `submit` commands which had just ended.

**Test.** `Cases.two_families_count_once`, which failed three times of three.
