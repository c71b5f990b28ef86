# neighbour-35: a neighbour's bodies are never admitted, since the relay in reach cannot sign their sizes

**Found by** a model tester.

**How it showed.** A client reached a relay that prunes, and a neighbour that sent it the old blocks. It took none of 700, and told a gap.

**Cause.** The blocks were from before the chain's `witness_time`, so each needed a relay's word on its size. A client that a relay serves asked only relays for that, and a
relay signs only what it holds.

**Fix.** While it does not reach every relay, a client also puts each such question to one neighbour, drawn by lot.

**Test.** `Gaps.TheSizesOfPrunedBlocksAreAskedThroughANeighbour`. Its setting gave a gap before, also with the fix of client-50.
