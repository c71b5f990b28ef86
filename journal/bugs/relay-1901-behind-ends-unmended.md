# relay-1901: a relay stopped being behind though it still lacked the block

- **Found by:** `SmallCrowd.MoreThanThePortsCarryShowsInEveryFigure`, after a change of timing. A wrong answer.
- **How it showed:** Every port overflowed, and one relay alone held two blocks. A client turned `fresh` 6.0 s after the first was announced, and stayed so for 1.1 s.
- **Cause:** The client's relay was behind only because the holder was faint. Sixteen heartbeats after the holder's last break it no longer was, and the debt was dropped.
- **Fix:** A relay that is behind a peer stays so while its own port is strained, since it cannot then tell withholding from loss.
- **Wrong guess:** To stay behind whatever the port. One cut beside a withholding peer then made clients `stale` (`Lagging.OnlyForAMoment*`).
- **Test:** `LaggingUnderStrain.*`, in which a herd strains the port. It fails without the fix. The crowd's passing proved nothing, since another change of timing came with the fix.
