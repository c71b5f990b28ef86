# hidden-5350: a hidden address took a pool's other links away

- **Found by:** a model tester.
- **How it showed:** A named neighbour on a private link or on the pool's own host was never reached. With the transit cut, a peering link went unused and the hidden address was exposed for nothing. Answers that came by another interface were lost.
- **Cause:** The fix of [hidden-5301](hidden-5301-public-traffic-takes-hidden-line.md) tied each public socket to the one interface that led to the relays. It only had to stay off the hidden one.
- **Fix:** A public port has a socket on every interface but the hidden lines, and each datagram leaves by that of its route.
- **Not chosen:** One free socket with an interface named for each datagram. For IPv6 with a source address that is only a preference.
- **Cost:** A descriptor for each interface and public address, and a few route look-ups a second for each peer. A change of route is followed within a second.
- **Test:** `Cases.tied_pool_loses_named_neighbour` and `Cases.tied_pool_loses_peering_links`, with their variants.
