# relay-5402: a faint liar kept a client `fresh` without a faint holder's block

- **Found by:** a model that read what [relay-3201](relay-3201-holder-unheard.md) had left. A wrong answer.
- **How it showed:** Two relays of five got out every fifth heartbeat. One had a new block, and the other claimed far more work. The relay that heard nothing of the first was never told, and its client stayed `fresh`.
- **Cause:** A relay told only of the faint peer that claimed most, and kept only one hearsay of each teller.
- **Fix:** It tells of each different tip, by turns, and keeps the latest of each holder.
- **Cost:** One more datagram to each peer and heartbeat for each further such tip. A relay of 0.6.0 takes one of each round.
- **Tests:** `Cases.faint_liar_keeps_client_fresh`, which fails on 0.6.0, and `LaggingOfFive.AFaintLiarHidesNoFaintHolder`.

## A false age

A teller's `age_ms` is believed. `Lagging.ByHearsayOnlyOfATipWithRealWorkThatItCouldTake` gives the greatest: the relay is behind at once, and not after 2 s, and its client is `fresh` within 3 s of the block's coming.
That needs a real block which the relay lacks, errs towards `stale`, and breaks no promise.

The other way, a liar that shows the block first can make it seem younger, by the time until an honest teller's word comes. By reading, that is 1 s or so, of which P8's slack covers 0.6. It was not run, and is not mended.
