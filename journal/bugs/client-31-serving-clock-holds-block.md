# client-31: a serving client's slow clock holds a cut-off client's block

**Found by** a model tester. The fix of client-11 missed this place.

**How it showed.** The server's clock was a minute slow. A cut-off submitter's valid block, stamped 1 h 59 min 50 s
ahead, was saved after 50 s.

**Cause.** The serving port judged an offered header's time by the host's own clock, and deferred the offer.

**Fix.** It allows for a clock that is two hours slow, as the rest of the client does. The block is saved in 0.5 s.
The daily budgets keep the true time.

**Cost.** A server with a true clock carries a block stamped up to four hours ahead to the relays, which judge its time.
The block still needs its proof of work.

**Test.** `Cases.slow_clock_server_holds_block`.
