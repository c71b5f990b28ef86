# deadline-506: missed blocks of 4 to 8 KB came very slowly under heavy loss

- **Found by:** A model, while it measured deadline-503.
- **How it showed:** With 42% lost each way, a client had 44 to 90 of 240 such blocks after 200 s of virtual time. Blocks of 30 KB took 49 to 64 s.
- **Cause:** A line's own loss was measured only by replies of eight datagrams or more. Without that measure a client asks no more often than on a full port.
- **Fix:** Replies of four datagrams are measured too. In 33 runs all 240 took 31 to 124 s, and 59 s in the median. Before, none of those ended within 200 s.
- **Wrong guesses:** That one of the two measures would do. With only the starts of such replies the median was 139 s, and with only their scatter 161 s.
- **Cost:** Such a client asks more often. `Crowds.*` still hold, but a herd for such short blocks was not measured.
- **Test:** `LossyCatchUp.BlocksOfAFewDatagrams*`, which failed before.
