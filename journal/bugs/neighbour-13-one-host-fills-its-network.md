# neighbour-13: one host could take all directory places of its network

Rank 3. **Found by** a model tester, by reading.

**How it showed.** Only in the test below. A host that listed 16 ports kept every other server of its /24 or /48 out of a relay's directory.

**Cause.** A network's places went first come, first served, and a server was drawn from them by count.

**Fix.** The host with most gives up its newest, and a draw goes by host. An IPv6 host is a /64.

**Test.** `DirectoryTest.OneHostTakesNeitherAllPlacesOfItsNetworkNorMostOfItsDraws`.
