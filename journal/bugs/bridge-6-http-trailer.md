# bridge-6: one HTTP request aborted the bridge or a relay's slow path

- **Found by:** A model tester.
- **How it showed:** A trailer of 66,000 bytes ended both with SIGABRT.
- **Cause:** The parser throws at a long field, the limit was checked afterwards, and nothing caught on the
  server's thread.
- **Fix:** The parser gets 8 KiB at a time, and an exception ends only its connection. The client's buffer is
  bounded below the size that throws.
- **Cost:** None measured.
- **Tests:** `http_trailer_aborts`, `HttpConnection.ALongTrailerIsRefusedHoweverItIsSplit`,
  `HttpClient.TakesALongTrailerForNoAnswer`.
