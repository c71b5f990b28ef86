# client-5104: `--state ""` ran with no state

- **Found by** a model tester, who tried empty flags.
- **How it showed:** An unset variable in a script turned `--state` off without a word. So it did `--blocks`, `--key`, `--mempool` and `--rpc-credentials`.
- **Cause:** An empty path stands for "none" inside the program. Only `--config` files refused one.
- **Fix:** The command line refuses an empty value for every option that names a file or a directory, in one place.
- **Test:** `Flags.AnEmptyPathIsRefused`.
