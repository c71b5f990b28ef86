# relay-15: a relay gave up an old block during a peer's read error

Rank 2, new since 9eb7dc3. **Found by** a model tester.

**How it showed.** A relay refilled an empty disk. One peer had pruned block 20, and the other could not read it for 40 s.
The relay was still at height 20 of 300, 40 s after the sector read again. A race's loser could stay missing for good.

**Cause.** An old block is given up when one relay denies it and the others have failed to supply it for 10 s. That lets a
client tell a `gap`. A relay has nobody to tell, and its audit does not read the same difference twice, so it never asked again.

**Fix.** A relay gives up no block that a peer has described, until that peer denies it or leaves the roster.

**Cost.** A peer that describes old blocks and never sends them is asked on. They fill only the windows of those who named them.

**Test.** `Restart.NoBlockIsGivenUpThatAPeerHasDescribed`, which failed before.
