# operator-5507: `check` passed a folder that was a link to nowhere

- **Found by:** a model tester.
- **How it showed:** `floor_dir` or `data_dir` was a symbolic link to a disk that was not mounted. `check` said "sound", and the relay then stayed silent or ended.
- **Cause:** It took the link for a folder that the relay would make, and judged its parent.
- **Fix:** It looks for the link itself, with `lstat`.
- **Test:** `Cases.check_passes_dangling_folder`.
