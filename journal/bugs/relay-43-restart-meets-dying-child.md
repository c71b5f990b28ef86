# relay-43: a relay that was started just after a kill found its port in use

- **Found by:** `Cases.bridge_tip_falls_after_full_disk/--lagging`, on an overloaded machine.
- **How it showed:** The new relay ended with "Address already in use".
- **Cause:** Whoever kills a relay can wait only for its supervisor. The children hold the same sockets, and may end later.
- **Fix:** The check at the start waits 2 s for a port that is in use.
- **Cost:** A true clash of ports is told 2 s later.
- **Test:** `restart_meets_dying_child`.
