# operator-2600: a pinned neighbour could take a relay's prefix that lay inside its own

- **Found by:** A model tester, among BIRD routers in namespaces.
- **How it showed:** A pool had a /16 in the sheet, from which two relays' /24s were numbered. It announced a /25 of each over its pinned sessions, and drew all of the mesh's packets. With a prefix that held the exchange's LAN, it got routes to the routers' addresses into their tables.
- **Cause:** A pinned session took every part of the neighbour's prefixes. Only the other sessions called the guard.
- **Fix:** It takes no part that lies in another AS's prefix of the sheet, or in one of the host's links.
- **Not chosen:** To refuse such a sheet, since hosts do rent a /24 out of a larger prefix. To take no parts at all, which cuts off a pool that announces only those.
- **Test:** `Cases.pinned_pool_takes_relays_prefix`, also with `--ipv6`. Before the fix, its IPv4 form brought all four foreign prefixes.
