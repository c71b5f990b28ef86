# relay-220: a front that had lost its feed never came back

- **Found by:** A model tester.
- **How it showed:** After eight blocks of 3.9 MB over a feed of 100 Mbit/s, a cut of 3 s or a restart left the front without a feed for good. The relay ended each new one after 2 s.
- **Cause:** A new feed began with all recent blocks and pages, ahead of the first lease. The front said nothing until it had that lease, so the relay took it for dead.
- **Fix:** The front says how much it has received, also in the middle of a block, and `feed::Outflow` paces by that. Only the tip goes before the lease. Older blocks and all pages go in pieces of 16 KB while under 64 KB are on their way. A front with over 5 MB on the way is left out of new blocks until its feed has drained, and then gets the tip of that time, so a burst does not queue either. A page is sent only once an outlook covers it. Before, a feed that began between the two could end the front at `next_pages_.at()`.
- **Options:** A second connection for what can wait would have left the queue in the link's buffer, where leases still meet it. `TCP_NOTSENT_LOWAT` has the same flaw, and no simulator would run it. Neither was built.
- **Cost:** The feed's version is 3, so a site's machines must be upgraded together.
- **Test:** `Cases.front_never_fed_again`; `Feed.OverASlowLinkANewFrontServesAsSoonAsItHasTheTip`, `Feed.TheTipOfABurstDoesNotWaitForAllOfIt`, `Feed.AFeedMayBeginBetweenAPageAndItsOutlook`.
