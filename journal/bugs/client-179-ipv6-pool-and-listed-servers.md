# client-179: a pool could not use a listed server's IPv6 address

**Found by** a model tester.

**How it showed.** With no `--bind` on an IPv6-only host, it got no tip.

**Cause.** It dialled only from its first wildcard.

**Fix.** It uses the family that its UDP neighbours see. Until that is chosen it uses IPv4, or IPv6
if only that has a route to a listed server.

**Wrong guess.** The first fix dialled by both, and let a server choose the family for good. A model
tester showed that servers then saw both addresses, and that the pool could lose its neighbours.

**Tests.** `Cases.ipv6_pool_ignores_listed_servers`, `Cases.pool_shows_servers_both_families`.
