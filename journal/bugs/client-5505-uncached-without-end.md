# client-5505: a relay that always said `uncached` kept a block out

- **Found by:** a model tester.
- **How it showed:** A client asked its nearest relay up to 5,000 times, and a block took 25 s or more beside an honest relay. A starting relay did the same with a lying peer, and advertised after 10.8 s.
- **Cause:** `uncached` means "ask my store", so it cost the sender no rest and counted as no failure, even in answer to a request to its store.
- **Fix:** In answer to such a request it is `absent`. It goes by the request and not by the supplier's state, since an honest relay refuses several earlier requests in a row.
- **Tests:** `Cases.liars_uncached_keeps_block_out` and `Cases.peers_uncached_keeps_relay_behind`.
