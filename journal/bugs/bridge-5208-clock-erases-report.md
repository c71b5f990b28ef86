# bridge-5208: one block with a wrong clock erased the report

- **Found by:** a model tester.
- **How it showed:** After one block with the clock a year ahead, `report` had none of the ten before.
- **Cause:** Each file that was 90 days older than the clock's time was deleted.
- **Fix:** A file goes only if its blocks also lie 90 days' worth below the newest. No other file of the client is deleted by the clock: the others that go are marks, drafts and a socket.
- **Not chosen:** To keep the newest 90 files. Each wrong day would still delete a right one.
- **Test:** `Cases.clock_ahead_erases_report`, which failed before, and `GainLogs.*`.
