# deadline-50: repeats that were left standing put an honest node behind a crowd

- **Found by:** `scenarios/flood/ambush-modest.toml`, seed 7402, at full size in virtual time. One admitted node of 14,350 lacked a block after 7.2 s, which broke P2 and P7.
- **Traced** by logging every request's place at every relay.
- **Cause:** A relay promised seven replies in 10 ms, and they came after 75. The node had just repeated its requests, and the relay charged the repeats as new ones.
  A node withdrew such a repeat only if the reply came within half a round trip of it, and these came a little later. They stood for seconds as a debt of half a block.
  Every relay then put the node's one remaining request behind 30,000 newcomers.
- **Fix:** Behind a queue, a repeat is acknowledged before it is served. So a reply that comes first is the earlier try's, and the repeat is withdrawn. The seed then took 3.5 s.
  Any change of timing gives another run, so the test below is the better evidence.
- **Not built:** A relay could refund a request as it sends it back, and tell its asker. That would also cover a lost withdrawal. But unpaid requests would need a second check at their turn, or a crowd could stack them just behind its place.
- **Test:** `Downloading.ARepeatThatHasCrossedAPromisedReplyIsWithdrawn`, which failed before.
