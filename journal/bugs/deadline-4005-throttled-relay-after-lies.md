# deadline-4005: once its neighbours have lied, a download stays on a throttled relay

- **Found by:** A model tester, in run 6003 of [the record](../record-0.6.0.md). **Open.** It breaks P2. The client said `stale`.
- **How it showed:** Every relay's path to a server was policed, and its two neighbours altered data by turns. A block of 1.6 MB took 17 s, although a neighbour was sound for seconds meanwhile.
- **In virtual time,** with both neighbours lying at first and one of them sound after 2 s, 1.5 MB take 9 s at 150 KB/s for each relay, 28 s at 60, and over 90 s at 20. With one neighbour sound throughout they took under 2 s.
  After three failed checks, the trace has every request going to one relay.
- **Cause,** by that trace and by reading: a supplier that has lied is asked again only when nothing has come for a second, and a throttled relay always brings something. After a failed check a download also keeps to one supplier while that delivers, so the relays' rates do not add up.
  The real run has no trace of packets, so it is not shown that this was its cause.
- **Next step:** Count a lie as a cost in time, and choose the one supplier anew at each segment.
- **Test:** `ThrottledRelays.AreLeftForANeighbourThatHasStoppedLying`, expected to fail.
