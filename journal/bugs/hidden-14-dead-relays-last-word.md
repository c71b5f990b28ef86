# hidden-14: a dead relay's last word kept a lost block from leaving again

Rank 1. **Found by** `tessera-sim --pools --seed 381211934`.

**How it showed.** One relay took a pool's block, announced it to the hidden address, lost its disk and stayed down. The public address was cut off,
and a rival branch overtook. The block was never sent again.

**Cause.** A block that has come back to a hidden address leaves from there only once all relays in reach have lacked it for 7 s.
The handover asked that of every relay that it had ever heard, and the dead one's last announcement named the block for good.

**Fix.** Only relays that advertise to that address count. Neighbours do not say which relays they reach, so by way of them a word counts
until the others have spoken 3 s after it.

**Wrong guess.** That the hidden client had never learnt the block's header, and so could not tell that the relays lacked it.

**Test.** `Hidden.ABlockWhoseOnlyHolderDiedLeavesAgainAlthoughARivalHasWon`.
