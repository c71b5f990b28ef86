# relay-221: feeds put the relay's own port in debt without bound

- **Found by:** A model tester.
- **How it showed:** The relay said `ready`, and its own front sent no block for 11 s after five fronts had reconnected over a private link. With relay-220 it was over 30 s.
- **Cause:** Every block that was queued for a front was charged to the clients' port at once, whichever link it took, and also if it was never sent.
- **Fix:** The kernel's routes tell whether a feed leaves by the clients' interface, and only such a feed is charged. What can wait is charged piece by piece, and goes only while the port is idle. New blocks are bounded by the 5 MB of relay-220, which also covers a relay's catch-up.
- **Test:** `Cases.returning_fronts_stall_own_clients`; `Feed.ThePortIsChargedOnlyForFeedsThatShareIt`.
