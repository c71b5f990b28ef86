# client-5601: `examples/deposits.py` stopped for good at a reorganisation below its first block

- **Found by:** A model tester, on real processes.
- **How it showed:** An exchange began at the tip with `--from N`, and a branch replaced N and N-1. The example said "lines were lost", and said it again with the `--after` that it asked for. Nothing wrong was credited.
- **Cause:** Nothing below the stream's first height is told, so the parent of its first block may change. The example took the old parent for its top, and wanted the next block to fit it.
- **Fix:** The books keep the lowest height of any line. A block that is connected there, when the books are just below it, may have any parent. Older books lack that height, and are read as before.
- **Wrong guess:** That consecutive `seq` numbers would prove that nothing was lost. After a restored `--state` the first line that is not skipped always has the next number.
- **The other examples:** `deposits_by_api.py` shares the code. `deposits.mjs` and `wait_for_height` compare no parents.
- **Test:** `Cases.example_stops_at_reorg_below_first_block`.
