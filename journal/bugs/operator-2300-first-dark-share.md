# operator-2300: the first dark share could be hidden, and erred low

- **Found by:** a model tester, on real processes, before any release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A hijacker that passed polls and dropped blocks left the share at 0. | A pool signed `served` while anything answered. | It signs `cut_off` while it lacks a block or cannot get one out, also once that has timed out. | `DarkMining.APoolWhosePollsPassIsDarkIfItGetsNoBlocks`, `.OrIfItsOwnDoNotGetOut` |
| One site's clean stop excused the pool for good, while its other site was cut off. So did a cut during a restart. | A leave spoke for the key, and never ended. | It speaks for one run, and for ten minutes. | `DarkShare.ALeaveSpeaksOnlyForItsOwnProgram`, `.APoolThatHasClosedHoldsNobodyForEver` |
| Three relays said 75, 60 and 55% of a pool with 75%. | A peer's copy can beat the pool's offer. | A claim counts for a second more. | `DarkShare.AClaimCountsThoughAPeerWasJustQuicker` |
| Relays whose disks were full at the cut said 0 for 20 s after a restart. | Their records had the pool as heard. | A relay signs nothing until it has heard each large pool, or listened for 20 s. | `DarkShare.ARestartKeepsItAndMakesNobodyElseDark` |
| Pools of 0.5.0 stopped all credits. | They are heard only every 9 s. | The shorter steps leave out a pool that gives no signs. | `DarkShare.APoolThatGivesNoSignsIsNotMissedBetweenItsSubscriptions` |
| A new client was `stale` at relays of 0.5.0, and a pool lost its blocks. | Those drop a poll with an unknown rider, and an offer with a claim. | Nothing new rides until a survey is answered, and an unanswered offer is repeated without its claim. Blocks are saved now, but the status still flaps there, so relays must be upgraded first. | By hand, with that release's programs |
