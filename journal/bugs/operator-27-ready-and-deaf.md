# operator-27: a relay behind a NAT was `ready` and deaf, or capped by an idle tunnel

**Found by** a model tester.

**How it showed.** With `ip_nonlocal_bind`, `check` passed and the relay was ready, but no client reached it. On another host, whose
card states no speed, an idle TUN device capped the relay at 10 Mbit/s.

**Cause.** A bind that succeeded counted as proof that the roster's address was the host's own, so the relay did not take the
wildcard. And behind a wildcard the fastest interface of all stood for the uplink.

**Fix.** Both ask the kernel's routes. An address is the host's own if its route is local. The uplink is the interface by which
datagrams leave for the peers' public addresses or by the default route. A TUN or TAP device has no speed, even if the route uses it.
`check` remarks on a `listen` address that can be bound but is not the host's.

**What stays.** With no route yet, as before BGP is up, the interface that holds the address counts, or else the fastest.

**Tests.** `Cases.nonlocal_bind_deafens_relay`, `Hosts.AnAddressIsNotItsOwnBecauseItCanBeBound` and
`Hosts.TheUplinkIsThatOfTheRouteAndNeverATunnelsClaim`, which failed before.
