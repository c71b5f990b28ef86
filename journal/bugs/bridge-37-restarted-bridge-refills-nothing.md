# bridge-37: a restarted bridge did not refill relays that were all behind it

**Found by** `Cases.hidden_refill_in_a_hijack`. It was in no release: the record of deliveries (ba5be6b9) brought it.

**How it showed.** A bridge had seen height 5, and restarted while the only relays in reach were at 2. Its node never
gave them the three blocks, so the pool's next block was never saved. The case failed 10 runs of 10, and once of once
without the hijack. On 6f7cb8e it passed 6 of 6.

**Cause.** A bridge restarts with a floor and no tip, and knows only the blocks that its client delivers, with their
ancestors. The client had stopped fetching an announced tip below its floor, since that cannot become its tip. So the
bridge did not know the relays' tip, was never in step, and never compared its node's chain with theirs.

**Fix.** An announced tip with more work than the client's own is delivered, whatever the floor. The floor still
decides what may become the tip, and where the client starts (client-38).

**Cost.** A client that restarts with no tip may fetch one old block for each relay that lags, as 6f7cb8e does.

**Wrong guesses.** Load, the handover, and the bridge's window of submissions. The failure came every time, and with
no hidden address in use. The bridge's log lacked the old program's line "height 2 came by hidden".

**Tests.** That case, and `CompleteWork.AClientWithNoTipGetsARelaysTipBelowItsFloor*`. Both fail without the fix.
