# relay-223: the feed's port or address ended the relay

- **Found by:** A model tester.
- **How it showed:** A reload took a `feed_listen` that another program held, and closed the working listener. The relay then ended with its slow path. So it did if the slow path died while the private link had no address.
- **Cause:** At a reload every busy port counted as the relay's own. A failure to listen counted as bad settings.
- **Fix:** `check`, and a reload that changes `feed_listen`, refuse a port that cannot be had. A start and any other reload do not ask, and the slow path tries to listen twice a second until it can. It opens a new listener before it closes the old, and rests after it has run out of descriptors.
- **Second look:** A model tester showed that the unit's `check` still refused the start. A missing address is now a note there.
- **Test:** `Cases.reload_takes_busy_feed_port`, `Cases.lost_feed_address_ends_relay`.
