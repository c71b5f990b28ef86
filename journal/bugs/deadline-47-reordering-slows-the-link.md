# deadline-47: reordered replies took a link down to its least rate

**Found by** a seed of `tessera-sim`, in which a pool needed 8.6 s for 300 KB. Fixed.

**Cause.** A reply ends with its last datagram, and what that had overtaken counted as lost. On a slow link a reply is four datagrams, so every other one looked like an overflow.
The lower rate kept the replies that short.

**Fix.** A short reply whose end has come shows no overflow, since a full queue would have cut that off.

**Test.** `Fetching.ShortRepliesThatComeOutOfOrderDoNotSlowTheLink`, which took 4.9 s before and takes 1.4.
