# relay-45: a front that came back with fewer addresses could crash

- **Found by:** A model tester, by reading. It was not shown on real processes, and no release had it.
- **Cause:** The slow path keeps a client's path while it sends an old block. The path names one of the front's sockets, and the front asserted that it had that one.
- **Fix:** A front drops what is to leave by a socket that it lacks.
- **Test:** `Feed.AFrontSendsNothingFromAnAddressThatItNoLongerHas`.
