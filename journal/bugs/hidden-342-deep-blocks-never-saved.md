# hidden-342: a hijacked pool was not told `saved` for blocks over 100 deep

**Found by** `tessera-sim --pools --seed 910000922`. It was a part of [deadline-9](deadline-9-rare-seeds.md) and of [test-3](test-3-relaxed-checks.md).

**How it showed.** A fork of 106 blocks got out one way, and the hidden address heard only of its tip. The lowest six timed out.

**Cause.** A relay may prune what lies 100 below its tip, so a tip stood for nothing deeper. To ask for receipts would expose the address.

**Fix.** Every client asks a relay where its blocks begin, whenever that has gained 100. An answer that came after the submission lets the tip stand for the deeper blocks.

**Cost.** One small question and answer for each client, relay and 100 blocks.

**What is left.** A hidden address with only neighbours cannot ask, and no relay signs that word. See test-3.

**Tests.** `Hidden.TheLowestBlockOfADeepForkThatGotOutOneWayIsSaved` and `Hidden.NorDoesABacklogThatIsOutWhenItsLineReturns`, which were expected to fail.
