# relay-40: a relay confirmed transactions that it never got

**Found by** `Heads.TakeOneMoreHopByACarrier`, in which one relay lacked nearly all of a block's public transactions.

**How it showed.** That relay needed the whole body, from the pool or from a peer, and had checked none of its signatures ahead.

**Cause.** A relay asks one sender at a time for a transaction, and told all others meanwhile that it wanted nothing. They take that for a confirmation.
If the first sender was hijacked, or turned to another relay, nobody sent it.

**Fix.** A list that would be confirmed while another sender still owes a part of it gets no answer, and is repeated. A sender's half second is never renewed.

**Wrong guesses.** That an older block's slow copy held the head up, and that its repair data was too little.

**Test.** That story, which failed before, and `Gossip.AsksOneSenderAtATime`.
