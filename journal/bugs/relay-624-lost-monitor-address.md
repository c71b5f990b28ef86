# relay-624: a relay ended for want of its monitor's address

- **Found by:** A model tester.
- **How it showed:** The address was gone when the slow path restarted. The whole relay exited with 2, and could not start until it was back.
- **Cause:** A failed bind counted as bad settings. A further front had the same code.
- **Fix:** Both run on, and keep trying the port. At a start, an address that the host lacks is a note, as for `feed_listen`. A port that is taken is still refused then.
- **Test:** `Cases.lost_monitor_address_ends_relay`.
