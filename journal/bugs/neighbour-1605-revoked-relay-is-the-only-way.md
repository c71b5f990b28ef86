# neighbour-1605: a client whose only way is one-way misses that relay's new key

- **State:** Open. 0.5.0 has it too.
- **Found by:** a model tester, with a scenario for the lab on many hosts.
- **How it showed:** In virtual time, a relay's key was revoked 1 s before a hijack. Three clients never took the new roster or the next block. They said `stale`. Revoking either other relay's key broke nothing.
- **Cause,** inferred from that and by reading: they hear only that relay, and reach it only through a carrier. The relay rightly refuses their tickets and vouchers, which a thief of the old key could forge. A new admission is not carried, since it would let anyone aim a relay's answers at any address.
- **A fix needs three steps,** of which none is built, and none helps alone:
  1. The edition, without which the client cannot make a session under the new key. Relays [push it](../signed-move.md), but cannot seal for a ticket of a key that they have given up. A reload could make one pass before it drops that key, and a restart could not. Answering old tickets is no way: a thief could forge them, and aim editions at any address.
  2. A carried `Hello` and `Join`. A cookie is no larger than its hello, so that gives no more than a spoofed hello does. The fast path and the joins refuse both now, and carriers would need an allowance for them.
  3. A voucher in that join's `Welcome`, since `AskVoucher` cannot be carried without one.
- **Test:** `Cases.revoked_relay_is_the_only_way`, expected to fail.
