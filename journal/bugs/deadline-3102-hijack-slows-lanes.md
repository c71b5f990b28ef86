# deadline-3102: a hijack that cut one reply short slowed all lanes

- **State:** Closed.
- **Found by:** a trace of the last clients of `whole-network` at a 35th.
- **How it showed:** Just after a hijack began, a line of 180 Mbit/s gave its lanes 13, and needed 2.9 s for two heads.
- **Cause:** By the code, a reply that ends early counts as an overflow. Requests forget that when they turn to another supplier, but lanes ask nobody. The cut reply itself was not traced.
- **Fix:** Lanes heed only an overflow that is shared or repeated.
- **Test:** `Line.KeepsItsSharedRateUntilASecondReplyIsCutShort`.
