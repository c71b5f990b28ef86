# relay-283: a refilled relay was ready before it had the headers below its snapshot

- **Found by:** A model tester.
- **How it showed:** Two pruning relays on a link of 1 Mbit/s were emptied in turn, with `status --wait` after each. The older headers ended on neither, and a client without a checkpoint got no tip in 20 s.
- **Cause:** Readiness waited only for side blocks. It left blocks above the tip to the rule on lag, which counts only peers that are heard, and nothing waited for these headers.
- **Fix:** The audit waits until the headers are on disk, or every peer that it awaits has answered without them. Silence is no such answer, and a relay that is still loading its own gives none. After a loss of data it also waits for blocks above its tip.
- **Cost:** Such a relay is ready later, by the time that the headers take: 84 MB for a year. It serves meanwhile.
- **Tests:** `Cases.ready_before_older_headers`, `Refill.NorWithoutTheTipOfPeersThatItNoLongerHears`.
