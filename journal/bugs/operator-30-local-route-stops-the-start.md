# operator-30: a relay whose address lay in a local route did not start

**Found by** a model tester. The fix of [operator-27](operator-27-ready-and-deaf.md) brought it.

**How it showed.** The host took a whole prefix by `ip -6 route add local PREFIX dev lo`, or by a local IPv4 route in a table of its own.
The relay ended with "Cannot assign requested address". Release 0.4.0 listened on the wildcard there, and worked.

**Cause.** A local route counted as proof that the address could be bound.

**Fix.** An address is the host's own if its route is local and it can be bound.

**Test.** `Hosts.AnAddressIsNotItsOwnBecauseItsRouteIsLocal`. Before, a relay on such a host did not start.
