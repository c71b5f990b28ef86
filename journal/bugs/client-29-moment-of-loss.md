# client-29: half a second of heavy loss could make a tip seconds late

**Found by** a model tester, trying to break the first fix of client-9, which brought it.

**How it showed.** A line of 20 Mbit/s lost 90% for 0.5 s while a block of 1 MB came. One tip in six took 4.1 s from the end
of the loss, and the client said `stale`.

**Cause,** by reading. A moment of loss looked like a shaper. The ceiling could fall to 0.25 Mbit/s, and doubled only every 3 s.

**Fix.** That ceiling is gone: see [client-9](client-9-shaper-flood.md). A client with no backlog has none. Three tips took 0.4 s each.

Without the ceiling, `Crowds.AHerdWithNeighboursKeepsEveryPromise` failed by a burst of sends. A relay dropped out of a node's reach and back
twice in 0.2 s, and each change sent a watch to all 28 neighbours. It now watches them all for a second at least.

**Test.** `Cases.moment_of_loss_slows_client`. It seldom showed the bug, so its passing proves little.
