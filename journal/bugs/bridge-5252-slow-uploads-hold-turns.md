# bridge-5252: slow uploads held every turn of the HTTP server

- **Found by:** a model tester, by reading.
- **How it showed:** Beside nine nearly whole bodies that dripped at 16 KB/s, another waited until they ended.
- **Cause:** The eight longest bodies had the turns, however slowly they moved.
- **Fix:** A body that still moves 2 s into its turn goes on beside the turns.
- **Cost:** Slow bodies may take the memory of 128 of the largest, which is 1 GB at a bridge, and beyond it the quietest is closed. With bounded memory, either one of those must go or a new block must wait.
- **Test:** `HttpConnection.SlowUploadsHoldUpNoOtherAndAreNotClosed`, which failed before.
