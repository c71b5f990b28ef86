# test-9: a tampered path stayed open, and the lab called P8 broken

**Found by** a model tester, who played each mode of hijack in virtual time. Fixed.

**How it showed.** With 4 relays, 200 nodes of which some serve, and a `tamper` hijack that cuts most of them off, the lab reported
"a cut-off client did not say stale" 175 times. The same run with `drop` held. 6f7cb8e fails it in real time too.

**Cause.** The checker counts a tampered path as none. The hijacker changed one byte of each datagram, but no seal covers a carried datagram's head, and some changes
there do no harm. So a few carried polls reached a relay whole. It answered by the open way back, and the client was rightly `fresh`.

**Fix.** The swarm's hijacker changes one byte of the head and one of what is carried. The checker is as strict as before.

**Wrong guesses.** That virtual time or the rewritten `ServerLinks::relax` was at fault; that it took several prefixes for each relay, or `two_way_attacker`.

**Test.** `Interceptor.TamperingBreaksTheSealOfEachCarriedDatagram`.
