# bridge-409: a long run of bodies that waited for one sync overflows ZeroMQ

- **Found by:** a model tester.
- **How it showed:** 300 blocks came during a sync of 6 s. A quick subscriber got 199 to 232 of them, and once not the tip.
- **Cause:** They are published in one burst, and ZeroMQ drops what is beyond 128 messages.
- **Tried, and undone:** To let a burst wait for its subscribers for a second. A model tester showed that a stalled subscriber then delays a pool's `hashblock` by 0.85 s, which is worse, and that a slow one still costs the quick one its bodies. It would take a queue for each subscriber that is bounded in bytes.
- **Fix:** The publisher lets 48 messages go at once, and then 15 a second. A topic's newest takes the place of the one that waits, so a burst ends with its tip within 0.2 s, and the count shows the gap. It is done there and not for one sync's bodies, since a run of tips overflows every topic alike. 48 and not 128, because the library learns only after each 64 messages that they have left.
- **Tests:** `NotifierTest.ALongRunThatHasWaitedForOneSyncEndsWithItsTipAndTheCountShowsTheGap` and `ABurstOfTipsEndsWithItsLastOnEveryTopic`.
