# client-5119: a dead relay held a deep reorganisation up for 10 s

- **Found by** a model tester, who tried to break the fix of [client-5105](client-5105-deep-reorg-skips-blocks.md), before any release.
- **How it showed:** One of three relays had just died, and for 10 s the ordered stream printed nothing.
- **Cause:** The search for the fork read one holder at a time, and gave each 10 s.
- **Fix:** A further holder is read every 0.5 s, beside the earlier ones. The search also goes on while still older headers are awaited of a relay that is down.
- **Test:** `Cases.dead_relay_stalls_search_for_fork`.
