# hidden-173: a block that one relay had served back never reached the others

**Found by** a model tester, and for a lying relay by a model that read the code.

**How it showed.** A deaf pool's block reached only a relay that was cut from the mesh. That served
it to the hidden address, a rival reached the other relays, and the block ended unsaved.

**Cause.** A block that had come to a hidden address counted as out until every relay in reach
lacked it. Catch-up offers go only to relays with less work.

**Fix.** It also stops counting as out when, for 7 s, only one relay has stood for it and another
with as much work lacks it.

**Wrong guess.** That a catch-up offer from a hidden address should be told as `exposed`. Every node
makes that offer for a block that it has from a relay, so it shows nothing.

**Test.** `Hidden.ABlockThatOneRelayServesBackAndKeepsFromTheMeshLeavesAfterARival`.
