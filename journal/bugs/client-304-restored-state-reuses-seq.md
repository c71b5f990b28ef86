# client-304: a restored state gave new lines old numbers

- **Found by:** A model tester.
- **How it showed:** With `--after`, a reader that skipped each `seq` that it had had missed four blocks, while the client was `fresh`.
- **Cause:** The chain moved forward to the reader's block, and the count stayed as it was stored.
- **Fix:** With `--after`, or a `--from` above the stored stream, the count goes on from the time in microseconds.
- **Cost:** Such numbers need 64 bits. They stay below 2^53.
- **Test:** `Ordered.NoNumberComesTwiceForAReaderThatIsAheadOfARestoredState`.
