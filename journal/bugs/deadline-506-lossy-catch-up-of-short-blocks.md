# deadline-506: missed blocks of 4 to 8 KB come very slowly under heavy loss

- **Found by:** A model, while it measured deadline-503. It is open.
- **How it showed:** With 42% lost each way, a client had 44 to 90 of 240 such blocks after 200 s of virtual time. Blocks of 30 KB took 49 to 64 s.
- **Cause:** A line's own loss is measured only by replies of eight datagrams or more. Without that measure a client asks no more often than on a full port.
- **Wrong guesses:** None. Measuring replies of four datagrams too brought all 240 in 34 to 112 s. It was not kept, since it may make a herd ask more, which was not measured.
- **Test:** `LossyCatchUp.BlocksOfAFewDatagrams*`, expected to fail.
