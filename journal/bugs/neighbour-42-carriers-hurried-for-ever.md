# neighbour-42: a client on a one-way path never stopped hurrying its search

**Found by** a model tester's count of sends: `carried` was the largest kind.

**Cause.** Polls by carriers are hurried for 2.3 s after the last relay is lost. An answer by a carrier counted as a relay in reach, so that time never began.
Each relay that the client could not hear was polled four times a second by three carriers, for the whole hijack.

**Fix.** The hurry ends when one such path works. [The way up](../way-up.md#carriers) has the other changes.

**Test.** `OneWay.ANodeLeavesItsCarrierOnceAChainAnswers`, and `OneWay.ARelayThatIsNotHeardIsSoughtCalmly`.
