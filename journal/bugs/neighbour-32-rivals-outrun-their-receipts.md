# neighbour-32: behind a neighbour, rivals that come faster than their receipts are missed

**Fixed.** Rank 2. **Found by** a model tester.

**How it shows.** With up to 24 rivals at a height and seven heights a second, a client that reached only a neighbour missed 56 of 1,559 blocks. In virtual
time such a run misses 109 of 1,485. All are side blocks, and the chain grows 200 times as fast as it is meant to.

**Cause.** An announcement names eight side blocks. For any other the client needs a relay's receipt, and asks for 13 a second at most, since a server rations offers.
A block that is 100 below the tip before its turn is never asked about.

**Tried.** Asking about such blocks for as long as receipts come. It missed 116, since a server defers any offer that forks so deep. Raising either limit
would give up a defence.

**Fix.** A server sends [a relay's signed word](../signed-words.md) with each description, and one signature covers 16 blocks. So the client asks about 64 blocks a round with plain
`Describe`s, and needs no receipt. It still reads the neighbour's headers to learn of them.

**Test.** `CrowdedBehindANeighbour.EveryRivalComes*`, which failed before the fix.
