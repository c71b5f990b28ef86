# client-504: signed extents gave false gaps

- **Found by:** A model tester. The fix of client-306 brought it.
- **How it showed:** One relay that signed a false lowest block made a client give up new blocks. And a client behind a server gave up blocks while that was bringing them from an archive which no other relay heard.
- **Cause:** A relay counted as denying a block if its last word had less work, or if nobody heard it.
- **Fix:** Only a relay's own word that it has pruned a block counts as its denial. Any other relay, and the neighbours that may reach it, are waited for as before.
- **Cost:** While a relay is down, a gap behind a server took a minute or more, until [client-1404](client-1404-dead-relay-holds-back-gap.md).
- **Test:** `Gaps.ARelaySignsAwayNoBlockOfTheOthers`, `Gaps.NoneIsToldBehindAServerThatDrawsOn*`.
