# client-62: the status flapped after a silence of about four seconds

- **Found by:** `Cases.most_relays_lag_together/--fast`, which failed once in CI. With 30 copies at once it failed in 4 runs of 60, and 20 had the flap.
- **How it showed:** A `stale` client said `fresh`, then `stale` again within 0.4 s, and then `fresh`. Each word was true, but hooks ran three times and a pool's instant templates stopped twice.
- **Cause:** An answer counts for 3.4 s, and a confirmed one for 4.7 s. The first answer after a silence confirms the last one before it. If that came almost 4.7 s earlier, it ran out before the next poll could confirm the new answer.
- **Wrong guess:** That a relay went from ready to behind and back as it took the three blocks.
- **Options:** To void every confirmation from before the silence would cost a far client two more round trips after any short loss. To ask for a young confirmation would keep one with a round trip of 1.5 s `stale` for good. Neither was built.
- **Fix:** A `stale` client waits for a proof that outlasts its next poll. That covers attestations and late blocks too. No run of 60 flapped.
- **Test:** `Freshness.ReturnsOnceAfterASilenceOfAnyLength`, which failed for silences of 3.8 to 4.6 s. The case is unchanged.
