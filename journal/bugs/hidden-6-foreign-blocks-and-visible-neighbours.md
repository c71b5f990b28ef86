# hidden-6: another's block exposes the hidden address, and a hijacker sees a pool's neighbours

**Open.** No fix was tried.

**Found by** the project's journal ([pools-under-attack.md](../pools-under-attack.md), [one-way-model.md](../one-way-model.md)).

**How it shows.** In a hijack, a block that the relays lack, and that the pool's node had from another peer, leaves from the
hidden address. And the pool goes on polling its neighbours from the public address, so their replies go to the hijacker.

**Cause.** The bridge cannot tell which of its node's blocks the pool has mined. Keeping them all back would strand a pool
that submits to its node alone. A reply bears its sender's address.

**Tests**, both expected to fail: `Cases.hidden_exposed_by_foreign_block`, `OneServer.IsNotShownToTheHijackerOfAPool`.
