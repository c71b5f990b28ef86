# neighbour-45: two lying relays kept a client from its one honest path

**Found by** a model's review of the change that brought it, 98826d9e.

**How it showed.** Two relays go on signing for an old tip. A client and its close neighbours hear only those, and a far neighbour reaches an honest one. In the simulator
a block came after 57 s to a client with no relay, and never to one that reached the two liars itself. Both said `fresh` meanwhile.

**Cause.** The client watched only its close neighbours while two relays said that they heard all others. P2 asks for one honest relay, and so for no trust in any two.

**Fix.** It watches all while it misses any relay. [chatter.md](../chatter.md) shows why nothing cheaper can do, and what was saved elsewhere.

**Tests.** `Vigilance.TwoLyingRelaysBehindTheCloseNeighboursHideNoBlock` and `Vigilance.NorDoTwoThatTheClientReachesItself` both failed before.
