# operator-1504: `report` left out long-silent clients without a word

- **Found by:** A model tester, by reading the manual's caveat.
- **How it showed:** A client that was cut off alone counted as late for 50 s. Then `p2_percent` went back to 100, though it still had no block.
- **Cause:** The relay cannot tell it from one that has crashed, and guessed that it had.
- **Fix:** It keeps such clients' tags until they return, on its disk and for its peers too. `report` gives their number beside P2, as `clients_left_out`.
- **Rejected:** To count them as late. Each crash would then lower P2 for a day.
- **Test:** `Blaming.AReportSaysHowManySilentClientsItLeavesOutAlsoAfterARestart`.
