# operator-407: a lone client's long cut counted as 32 late blocks at most

- **Found by:** a model tester.
- **How it showed:** A node was cut off for 70 s and 40 blocks. Every relay reported 32.
- **Cause:** After 50 s it was forgotten, and it returned as a newcomer, which is not blamed for what its report has no room for.
- **Fix:** The census keeps the height and the first sighting of the last 32,768 or more clients that it forgot. That does not outlast the relay's own restart.
- **Cost:** Up to 4 MB.
- **Test:** `Blocks.ALoneClientThatWasForgottenIsLateForEachBlockOnceItReturns`.
