# neighbour-1605: a client whose only way is one-way misses that relay's new key

- **State:** Open. 0.5.0 has it too.
- **Found by:** a model tester, with a scenario for the lab on many hosts.
- **How it showed:** In virtual time, a relay's key was revoked 1 s before a hijack. Three clients never took the new roster or the next block. They said `stale`. Revoking either other relay's key broke nothing.
- **Cause,** inferred from that and by reading: they hear only that relay, and reach it only through a carrier. The relay rightly refuses their tickets and vouchers, which a thief of the old key could forge. A new admission is not carried, since it would let anyone aim a relay's answers at any address.
- **A possible fix:** Relays now [push a new edition](../signed-move.md), but cannot seal for a ticket of a key that they have given up. The push would have to use the old session once, and bring a cookie and a voucher for a carried join.
- **Test:** `Cases.revoked_relay_is_the_only_way`, expected to fail.
