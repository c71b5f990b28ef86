# client-53: a gap stays open beside a neighbour while its keepers answer only questions

**Found by** a model tester.

**How it showed.** One relay had pruned what a client owed, and no large datagram came from the others. The client told a gap. Then its neighbour came into reach, with a
way to every relay. The client stayed `fresh`, and did not get the blocks.

**Cause.** The fix of client-51 asked neighbours about a gap only while some relay was out of reach or mute. These relays were neither: they described every block.

**Fix.** Neighbours are also asked once a relay has described a block in vain.

**Test.** `Gaps.TheyAreFilledThroughANeighbourThoughTheKeepersAnswerQuestions`, which failed before.
