# neighbour-33: other holdings end the search for a fork, which then never comes

**Found by** `tessera-sim --neighbours --seed 381214179`.

**How it showed.** A client behind neighbours never got the two blocks of a losing fork, although two neighbours had described its end.

**Cause.** `HeaderSync` kept one set of holdings for each holder, and a neighbour passes on several. Those that named the fork arrived just before older ones of
equal work, which replaced them. The description's parent was unknown, and nothing was left to seek it. A rival tip could be lost in the same way.

**Fix.** Unknown blocks that a neighbour has named stay sought, until other holdings come 10 s later or more.

**Tests.** `UndeliveredBehindANeighbour.AForkComes*` and `Following.AForkThatANeighbourHasNamed*`. Both failed before.
