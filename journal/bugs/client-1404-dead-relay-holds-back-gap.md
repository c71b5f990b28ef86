# client-1404: a dead relay held back a gap behind a server

- **Found by:** a model reviewer of [eased tests](../eased-tests.md), and a model tester on real processes.
- **How it showed:** Two stories had been given 150 and 90 s, where they first had 40.
- **Cause:** A client waits six times as long for a relay that may be running. It learnt who is down only from announcements that it had polled, so behind a server everyone might be.
- **Fix:** The signed extents say the same. A relay is down if none that hears half of the roster hears it. It still signs away no block, so [client-504](client-504-extents-spoke-for-other-relays.md) stays fixed.
- **Gain:** 13.9 s on real processes, where 0.5.0 had told nothing after 40 (one run each).
- **Tests:** Those stories, with 40 s again, and `Cases.dead_relay_holds_back_gap`.
