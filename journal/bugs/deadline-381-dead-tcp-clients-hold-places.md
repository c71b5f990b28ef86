# deadline-381: dead TCP connections held a volunteer's places

- **Found by:** A model tester.
- **How it showed:** After the NAT of 500 clients got a new address, over 300 dead connections still had places 30 s later. About 50 clients had the next block after 11 s.
- **Cause:** An idle connection owes no confirmation, so only 150 s of silence ended it.
- **Fix:** The port uses TCP's keepalive, which ends it after 20 s.
- **Cost:** An idle connection has a probe and its answer every 10 s.
- **Test:** `Cases.dead_tcp_client_holds_place`, which failed before.
