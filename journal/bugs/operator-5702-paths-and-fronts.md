# operator-5702: a front's restart raised a hijack alert, and a dead front hid a hijack

- **Found by:** a model tester of the operator's tools.
- **How it showed:** When a further front was back from a stop, `paths` called its addresses lost for over 10 s. While it was off, a hijack of the relay's own machine stayed `unknown`.
- **Cause:** `paths` asked only whether all fronts served at that moment. Clients' older losses outlast an outage, and one lost front excused every address of its relay.
- **Fix:** A drain or a lost front counts for 28 s more. An address that clients have reached without the lost front is not its alone, and is judged all the same.
- **Options:** Fronts could name their addresses, which changes the feed's version and the relays' news. The clients' word needs neither, and is also right for an address that several fronts share.
- **Wrong guess:** That a few clients who reach it are proof enough. The first to find a returning front then let the others' old losses count.
- **Left:** A hijack that begins before a front's loss, or in the 17 s after it, is `unknown` until the front is back. So is any during a drain, since a draining front answers some clients and not others. A front that answers without its feed for over 17 s, and is then switched off, counts as lost.
- **Test:** `Cases.front_restart_raises_hijack_alert`, `Cases.dead_front_hides_lost_prefix`, `RelayPaths.NorOfAFrontThatIsAwayOrJustBack`, `RelayPaths.AnAddressThatWasReachedWithoutALostFrontIsJudged`.
