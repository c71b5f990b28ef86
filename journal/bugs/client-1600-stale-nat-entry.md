# client-1600: a stale NAT entry cut a client off until it restarted

- **Found by:** a model tester, from other projects' bug reports.
- **How it showed:** A router got a new outside address, or forwarded for a while before it had its NAT rule. It kept each flow's useless entry for as long as the flow had traffic. The client polls each second, and was still `stale` after 200 s.
- **Cause:** The client had one local port for life.
- **Fix:** `PortTrial`. After 1.5 s of silence, a copy of one poll, hello or greeting for each peer leaves from a new port. The socket moves there only if a peer that is silent at the old port answers. While some peer is heard, it takes 24 unanswered questions, and 30 s between trials. A port that `--bind` names stays.
- **Measured,** real time, one run each: a block that was mined at the change took 2.4 to 2.9 s, and 3.6 s through a neighbour.
- **Not chosen:**
  - Moving at each silence. A hijack is silence too, and the search for a one-way path needs its neighbours' answers at the old port.
  - A port for each peer. One-way paths need one port for all.
  - The same short wait while other peers are heard. At 45% loss, a copy is answered in place of its original about one time in five, by arithmetic.
  - Moving only for an authenticated answer. Whoever is on the path can get one by passing the copy on.
- **Wrong guess:** The first form of the test passed without the fix. The relay still had the old address in its ARP cache, so the push arrived.
- **Tests:** `Cases.nat_entry_cuts_client_for_good`, whose four forms failed before, and `PortTrials.*`.
