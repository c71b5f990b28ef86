# neighbour-31: after dropping old headers, a cut-off server fetched nothing until the next block

Rank 3. **Found by** a model tester.

**How it showed.** A server behind another passed 20,160 blocks and cut its tree. A client that was 150 blocks behind got the 128 in stock, and
stayed `stale` without the rest.

**Cause.** A new tree resets the best known tip. Relays' announcements are then gone through again, but a neighbour tells of a tip only once.
One caller of `Anchoring::replace` made up for that, and this one did not.

**Fix.** `replace` does it.

**Test.** `Anchors.ForgettingOldHeadersKeepsATipThatNobodyTellsOfAgain`.
