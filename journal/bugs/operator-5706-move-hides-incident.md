# operator-5706: a signed move early in a cut hid the incident

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Half of the nodes and a pool with 40% were cut off, and 3 s later one edition moved all three relays. No relay ever showed an incident, or a client that was left out.
- **Cause:** A move restarts the slow path, which took about 2 s. Any restart ended a relay's watch, so no client that was last heard before it could count as lost.
- **Fix:** A watch goes on over a restart of up to 8 s. Silent clients that nobody has watched count in `clients_left_out`. A client that has left is remembered for 20 s, so that a relay which was restarting learns of it from a peer.
- **Cost:** A large pool that stops while all relays restart, and so tells none, raises an incident, as its crash would.
- **Left:** If all relays restart between a block and its reports, the clients that had it before the restart are not counted for it.
- **Test:** `Cases.move_hides_incident_for_good`, `Incidence.AShortRestartOfAllRelaysHidesNoHijackAndALongOneSaysWhomItLeavesOut`, `Incidence.WhoeverStopsInOneRelaysShortRestartIsNoVictim`.
