# neighbour-37: a pool that heard nothing spent a new block's room on its older blocks

Rank 1. **Found by** a model tester. The fix of [neighbour-34](neighbour-34-one-way-pool-runs-dry.md) left it.

**How it showed.** With blocks 3 s apart and a carrier whose ration was spent, the third block never arrived, and so none after it did.

**Cause.** Such a pool pushes each block until its timeout. An upload does not name its block, so the carrier charged the older blocks to the new one's room.

**Fix.** A push begins with its offer, and blind pushes leave one after another. So the push of a block that has no room shuts its network's rooms,
until a block that has room is offered.

**Wrong guess.** That the carrier should drop such a push. One pool's old blocks would then stop the new block of another in its network, or behind the same carrier.

**Test.** `Carrying.ItsOlderBlocksLeaveANewOneItsRoom`, which failed before.
