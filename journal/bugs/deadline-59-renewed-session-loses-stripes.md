# deadline-59: a client dropped its stripes after a new greeting

**Found by** a model tester, in `whole-network` at a twentieth.

**How it showed.** A client asked twice for the same pieces, got them twice, and took 5.5 s. Another dropped all eight stripes of a head.

**Cause.** A lost poll brings a new greeting, and may bring a new secret. A parent pushes in the session of the hold, and mends in that of the question. The client knew one token for both.

**Fix.** A stripe has the tokens of the present session and of the former one.

**Wrong guess.** That the last hold's session would do. Pushes that were queued before that hold still have the older one.

**Test.** `Inflows.ALaneAndItsMendComeInTheSessionsThatAskedForThem`.
