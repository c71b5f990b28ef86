# operator-1500: a route into the exchange's LAN ended every pinned session

- **Found by:** A model tester, among BIRD routers in namespaces.
- **How it showed:** A stranger announced the relays' prefixes and one /24 of the exchange's /22. The routers sent their own sessions' packets to it, and the hijack then split the mesh.
- **Cause:** The filter guarded the relays' prefixes, and not the addresses that the sessions run between.
- **Fix:** It rejects the link of each session and each front, with all its parts. The sheet may give the link's length. Without it, the link is at least the prefix that both ends share, and at most a /16 or a /48.
- **Rejected:** To refuse every route that holds a router's address. That takes a default route, or the aggregate from which a private link is numbered. And a static route to each router, which leaves the LAN's route in the table for all else.
- **Cost:** A sheet with no lengths makes a host refuse a true /16 to /24 that holds a router's address, unless it is a pinned prefix.
- **Test:** `Cases.exchange_hijack_unpins_mesh`, in both families and with every length down to one address. Both failed before.
