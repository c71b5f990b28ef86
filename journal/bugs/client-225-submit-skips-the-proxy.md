# client-225: beside a paused client, `submit --state` went round its proxy

- **Found by:** A model tester. The fix of client-111 brought it.
- **How it showed:** The block left by UDP from the host's own address, with exit code 0.
- **Cause:** Only the running client can say that it has a proxy, and `submit` no longer needed its answer.
- **Fix:** That part of client-111 is undone. Beside a client that does not answer, `submit --state` exits with 2.
- **Test:** `Cases.submit_skips_paused_clients_proxy`.
