# relay-222: newcomers' history took a front's lease

- **Found by:** A model tester.
- **How it showed:** With ports of 1 Gbit/s and a feed of 100 Mbit/s, 24 new nodes that fetched history made all earlier nodes of that front `stale`.
- **Cause:** The archive was paced by the relay's port and not by the feed, and leases queued behind what it sent.
- **Fix:** The archive has a queue for each front, which sends only while that feed has room. Over a private link it is paced by the front's port and not the relay's. Questions about headers and small blocks are dropped while 256 KB of answers are on their way to that front.
- **Cost:** By arithmetic, old blocks reach one further front at 170 Mbit/s at most.
- **Test:** `Cases.history_floods_feed`.
