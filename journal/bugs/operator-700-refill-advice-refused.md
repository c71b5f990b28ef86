# operator-700: an emptied relay names no block, and refuses the snapshot that it advises

- **State:** Open. No fix has been tried.
- **Found by:** two model testers.
- **How it showed:** Its only peer had started from a snapshot. `status` advised a snapshot with no `--block`, which is 100 deep. The relay retained 150, and stayed silent.
- **Cause,** by reading: the headers below a snapshot go only to clients, so the relay's headers never link. Its advice then gives no `--depth` either.
- **Test:** `Cases.refill_advice_refused`, expected to fail.
