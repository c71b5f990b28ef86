# client-111: `submit` jammed on files out of order, and ignored a client's second line

**Found by** two model testers.

**How it showed.** 600 files in the order of their hashes ended with exit code 3. So did `submit --state` beside a client that only its second `--bind` kept `fresh`. Beside a paused client it exited with 2, and `status` said that none was running.

**Cause.** Children filled the window while their parents waited. Only the running client's neighbours were taken over. A client that did not answer counted as absent.

**Fix.** Parents are sorted first. The client's public addresses are taken over too. `status` tells a client that does not answer from none. `submit` is still refused there: see client-225.

**Tests.** `Cases.submit_many_files_out_of_order`, `Cases.submit_ignores_clients_second_line` and `Cases.paused_client_counts_as_absent`.
