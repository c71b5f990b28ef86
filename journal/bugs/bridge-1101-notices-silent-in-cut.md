# bridge-1101: notices did not follow a node that was ahead of the relays

- **Found by:** a model tester, with public-pool.
- **How it showed:** In a hijack, software that follows `rawblock` missed 10 of 10 blocks that its own node had. `tipheader` and `--on-tip` were silent too, and `hashblock` and `--on-header` named the relays' old tip.
- **Cause:** Notices had one source, the relays. A node's tip only made the bridge repeat two of them.
- **Fix:** `Herald` shows the notifier the nodes' best tip, and reads its block from the node if the bridge lacks it. Each topic and hook remembers what it told last. So it tells of a tip once, from whichever source is first, also when the relays have announced a block whose body never comes. Tips of the relays that lie below the node's are not told, after a restart too.
- **Not chosen:** To raise the notifier's lasting floor by a node's tip. A node on an invalid branch would then have silenced the relays' tips even after its repair. The floor is the tip that the node named last, and a rejected branch sets none.
- **Limit:** The node is asked once a second, so such a notice is 0.5 s late on average.
- **Tests:** `Cases.rawblock_silent_in_cut`, which failed before, and `NotifierTest.ANodesTipIsToldOnceAndNothingLowerFollows` with the two after it.
