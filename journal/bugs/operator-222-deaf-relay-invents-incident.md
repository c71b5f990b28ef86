# operator-222: a relay that had been down or cut off invented an incident

- **Found by:** A model tester.
- **How it showed:** A pool's client stopped while one relay rebooted, and all relays then showed a lasting incident. A relay that lost its network for 35 s said that seven nodes had lost the relays, and its peers ran `on_incident` with `end` alone.
- **Cause:** After a break, a relay took up all the clients that it remembered, and missed those that had left meanwhile. One that heard no peer was its own witness.
- **Fix:** Silence counts only if a relay of that client has been watched ever since it was last heard, and this relay has heard most of the roster for as long. A record holds only such clients, so a peer's record vouches for them across the break. No `end` is told without its `begin`.
- **Options:** Forgetting the clients that a peer's record lacks would not have covered a restart of all relays. It was not built.
- **Cost:** Silent victims go unseen if their hijack begins while all their relays are down, or half of the roster. A stop looks the same then. The record's layout is unchanged.
- **Second look:** A model tester showed that the first fix hid a hijack during a rolling restart, since it asked for one unbroken witness. Witnesses may now take turns (`Incidence.ARollingRestartHidesNoHijack`). A relay that took a peer's incident also lacked the pool's share, and ended it.
- **Test:** `Incidence.WhoeverStopsWhileRelaysAreDownIsNoVictim`, `Incidence.ARelayThatLosesItsNetworkRaisesNone`. `Incidence.ARelayThatRestartsAsAHijackBeginsTakesItsPeersWord` guards the other side.
