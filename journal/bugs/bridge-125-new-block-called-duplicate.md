# bridge-125: a new block was called a duplicate

**Fixed.** **Found by** a model tester.

**How it showed.** With one of two relays down and a slow RPC, the only `submitblock` of a block got "duplicate-inconclusive".

**Cause.** The block had gone through a relay and the bridge's peer port, and reached the node before the call. The bridge believed the
node's "duplicate".

**Fix.** If the relays got the block during this call, the node is asked whether its best chain has it. The answer is then `null`, and
otherwise rests on the relays.

**Cost.** One more call to the node in that case.

**Test.** `Cases.new_block_called_duplicate`.
