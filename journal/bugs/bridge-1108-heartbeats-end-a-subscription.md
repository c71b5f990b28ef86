# bridge-1108: a ZeroMQ subscriber's heartbeats counted against it for good

- **Found by:** a model tester, by reading.
- **Cause:** The library shows nothing of an unfinished message, so all that subscribers have ever sent is bounded, at 2 MiB. One with a heartbeat each second was dropped after three days, and a thousand after four minutes.
- **Fix:** The counts are read every 50 ms. If just a PING has come and its PONG has left since, which their lengths show, it is not counted.
- **Not chosen:** To forgive a few bytes a second. The memory would then have no bound.
- **Limit:** A heartbeat that falls into the same 50 ms as a message, or as another, still counts.
- **Test:** `KeptBytes.LeavesOutAHeartbeatButNothingThatComesWithOne`.
