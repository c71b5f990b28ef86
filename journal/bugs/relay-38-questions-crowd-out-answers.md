# relay-38: relays that restarted together beside a narrow link crowded out each other's answers

**Found by** a model tester. The fix of [relay-33](relay-33-mesh-floods-itself.md) brought it.

**How it showed.** In the simulator, on rosters of 16 with most links dead, several relays lost their disks at once. In 4 of 12 runs
some were still silent 40 s later.

**Cause.** What a relay passed on towards one target had one rate. The questions for a relay, which repeat until they are answered,
took that from the answers for it. So on both sides of a narrow link the questions never ended.

**Fix.** Answers that are passed on have a lane of their own. Each one that arrives ends a question. See
[the figures](../detours.md#narrow-links), which also show what stays slow.

**Test.** `TwoRegions.AnswersGetPastEveryonesQuestions`, which failed before.
