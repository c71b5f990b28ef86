# operator-5701: a host's customer could take the host's own prefix

- **Found by:** a model tester of the operator's tools, with real BIRD.
- **How it showed:** A router with the file of `tessera-plan routers` learnt its relay's /24 by iBGP. A customer announced the same /24 and won by local preference. The host sent its own relay's packets to the hijacker, and withdrew its pinned route, so the other host left the exchange.
- **Cause:** `tessera_more_specific()` let every whole prefix pass, so that a neighbour's can fall back on the ordinary routes. That took in the AS's own, which need no such fallback. The tests had always originated it on the router, where a static route beats BGP.
- **Fix:** The function also rejects an own prefix that has come through any AS.
- **Cost:** Operators must write the files again.
- **Test:** `Cases.stranger_takes_hosts_own_prefix`.
