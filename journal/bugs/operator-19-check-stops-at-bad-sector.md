# operator-19: under the packaged unit, one bad sector kept a relay down

Rank 2. **Found by** a model tester.

**How it showed.** With a read error at the start of the newest log, `check` exited with 2 at every try. The unit runs it before `run`, which
would have counted the sector as damage.

**Cause.** `check_stored_data` let every `DiskError` out.

**Fix.** It refuses what opening the store refuses, a file that it may not read, and prints any other disk error as a note.

**Test.** `Cases.check_stops_at_bad_sector`.
