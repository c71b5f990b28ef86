# operator-5508: roster commands hung if the file was in a running program's folder

- **Found by:** a model tester.
- **How it showed:** With the roster in `data_dir` or `--state`, `roster remove` and `snapshot --update-roster` waited without a word.
- **Cause:** An editor locked the file's folder, whose lock a relay or a client holds while it runs.
- **Fix:** It locks the file, and opens it again if another editor has replaced it meanwhile.
- **Test:** `Cases.roster_edit_hangs_in_state_folder`.
