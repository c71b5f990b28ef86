# deadline-187: a node stayed on a one-way path for 21 s after a neighbour was heard again

**Found by** a model that read the history of `OneWay.ANodeLeavesItsCarrierOnceAChainAnswers`.

**Cause.** A neighbour whose session had run out was greeted only every 21 s, since nothing was
overdue.

**Fix.** A client with no guide greets such a neighbour when its turn comes to be asked. That is one
neighbour a second.

**Tests.** `OneWay.ItDoesSoSoonAlsoIfItsSessionHasRunOut`. The first story has its 15 s back, and
counts every carried datagram, between two of the node's reports.
