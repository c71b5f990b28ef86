# relay-324: six blocks of its own made a relay that was behind keep clients fresh

- **Found by:** A model, in judging the sentence that relay-160 had added to P8.
- **How it showed:** In the simulator, both peers were 20 blocks ahead, and only their heartbeats got through. After six blocks on its own branch, the relay's client was `fresh`.
- **Cause:** A peer whose unlinked tip no longer counted was still counted as heard, and so as agreeing. Before relay-160 the same happened to a tip with an honest date, once the median time had passed it.
- **Fix:** Such a peer counts as silent, which a liar could be at will, and `status` says why. So the relay is not behind for good, but it is isolated unless the others make up half of the roster. P8 has its former text.
- **A fault of the first fix:** A model tester showed that in an even split the rest are just half, so the client was `fresh` again. Where silence would not isolate the relay, most of its peers now keep it behind.
- **Cost:** Liars that are most of the roster keep that relay's clients `isolated`, as their silence would. Liars that are just half keep it behind: it cannot tell them from that split.
- **Tests:** `Cases.lapsed_majority_leaves_client_fresh`, `Lagging.NoRunOfOwnBlocksMakesAClientFreshWhileAllPeersAreAhead`. `Lagging.ByOneUnlinkedTipOnlyForSixBlocks*` had required the false `fresh`.
