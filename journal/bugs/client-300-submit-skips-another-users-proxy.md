# client-300: `submit --state` went round the proxy of a client that it could not ask

- **Found by:** A model tester.
- **How it showed:** Beside another user's client that was paused, or whose socket refused the submitter, the block left by UDP from the host's own address. So it did after the client had stopped.
- **Cause:** Only a client that answered could say that it has a proxy.
- **Fix:** A client with a proxy marks its state with the empty file `by-proxy` before it sends anything. `submit` refuses such a state without `--proxy`.
- **Cost:** `submit --state` exits with 2 for a directory that it may not enter, unless it has `--proxy`.
- **Test:** `Cases.submit_skips_paused_clients_proxy` with `--sudo`, `--member` and `--stopped`.
