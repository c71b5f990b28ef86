# client-179: a pool could not use a listed server's IPv6 address

**Found by** a model tester.

**How it showed.** With no `--bind` on an IPv6-only host, it got no tip.

**Cause.** It dialled only from its first wildcard.

**Fix.** It dials by both until a family is chosen, as by UDP. A server that leads to a relay makes
that choice too.

**Test.** `Cases.ipv6_pool_ignores_listed_servers`.
