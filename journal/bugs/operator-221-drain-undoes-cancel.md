# operator-221: a waiting `drain` undid `drain --cancel`

- **Found by:** Two model testers.
- **How it showed:** The cancel said "It takes clients again", and the front drained all the same.
- **Cause:** The waiting command polled by repeating its order.
- **Fix:** It orders once and then reads the status, and exits with 1 if the drain has ended. A cancel at a front whose whole relay drains says so, and exits with 1.
- **Test:** `Cases.drain_undoes_cancel`.
