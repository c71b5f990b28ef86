# store-5: relays with different damaged blocks did not mend each other

**Found by** a model tester.

**How it showed.** Block 5 was damaged on one relay and block 9 on the other. Both stayed silent at height 8.

**Cause.** An opening threw away the commits whose parent was missing, so the first relay never served
its sound block 9.

**Fix.** Such commits wait in `HeldBlocks`, and are held again as soon as their parent is. The store
names them in its outcome, and the slow path adds them to its inventory. The same goes for a branch that
an opening drops for an unreadable block.

**Cost.** Memory for the waiting commits. They are no longer fetched and written a second time.

**Tests.** `Cases.crossed_damage_stops_all`, `LogDamage.TheCallerIsToldWhichBlocksAreHeldAgain`.
`Restart.ItWaitsForATipThatItWroteJustBeforeItDied` flipped random bytes until its block was not held.
A hit on an ancestor no longer loses that block, so it now hits the block itself.
