# client-5450: late blocks undid a stream below its `--from`

- **Found by:** a model tester, in the fix of [client-5401](client-5401-late-blocks-stay-unconnected.md). No release had it.
- **How it showed:** After a gap of heights 1 to 210, a stream was begun anew with `--from 391` on the same state. When the old blocks came, it disconnected 400 to 211, and connected from 1.
- **Cause:** A `--from` within the stored chain keeps the links below it, so that a reorganisation can be told. The search for filled gaps went through those too.
- **Fix:** A gap below the last `--from` stays. Dropping those links was the other option, and would hide a reorganisation from a reader that resumes by height.
- **Cost:** A reader that gives a new `--from` at each start, also beside `--after`, keeps the gaps that it was told before. `--after` alone cannot mean "anew", since a reader that has taken the gap resumes by it.
- **Tests:** `Cases.late_blocks_undo_stream_below_its_start`, `Ordered.LateBlocksUndoNothingBelowTheHeightThatWasNamed`.
