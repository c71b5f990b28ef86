# operator-1502: the pins took routes from a host's customers

- **Found by:** A model tester.
- **How it showed:** With no attack, a customer that took a full table from a host had no route to the other relays.
- **Cause:** The pinned route was marked `NO_EXPORT`. BIRD passes on only its best route, so the ordinary ones were hidden too.
- **Fix:** The mark is gone. The host's own export filters treat the route as any other of that neighbour, and the file's steps say to check that.
- **Rejected:** A table of its own for the pinned routes, which would leave the exports alone. One kernel table takes one of BIRD's, and the AS's other routers would not learn the pin.
- **Test:** `Cases.pins_cut_off_hosts_customers`, in both families. Both failed before. It also requires that nothing leaks to the provider.
