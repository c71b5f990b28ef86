# bridge-36: a new bridge that first hears a relay far behind fetches every block since

Rank 3. **Found by** a model tester. The fix of [client-45](client-45-blocks-above-first-tip-skipped.md) brought it.

**How it shows.** One relay of three was cut off from the others 1,500 blocks of 100 KB earlier. A new bridge with no node heard it first. It received 157 MB,
where 6f7cb8e received 0.14 MB, and was `stale` until it had them all. The true tip waits for up to 2 s. Nothing is lost.

**Cause.** Once a client has delivered a block, it owes every block above it. A bridge has no use for those unless a node asks.

**Fix.** Until it has been `fresh`, a new client without `catch_up` begins again at a tip that is over 100 blocks above all that it has heard of. Each hidden address does so by itself.

**Cost.** A library program with that option may skip blocks between its first tip and its first `fresh`.

**Test.** `Cases.new_bridge_fetches_from_lagging_tip`, which failed before.
