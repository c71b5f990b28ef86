# relay-1601: a relay that restarted behind a NAT stayed silent

- **Found by:** a model tester, from other projects' bug reports.
- **How it showed:** A relay came back at another inner address, as a container does. Its peer's heartbeats kept the old translation alive, so its own left from another port, to which nobody answered.
- **Cause:** A relay sent only to the ports in the roster.
- **Fix:** While a peer's echoes have stopped, the port from which its heartbeats come is one more path, if the roster lists that host. A replay can so draw heartbeats to another port of a relay's own host, and nowhere else.
- **Not chosen:** A status that names the cause. The silent relay hears nothing, and so cannot know it.
- **Test:** `Cases.nat_entry_keeps_relay_silent`, which failed before.
