# bridge-36: a new bridge that first hears a relay far behind fetches every block since

**Open.** Rank 3. **Found by** a model tester. The fix of [client-45](client-45-blocks-above-first-tip-skipped.md) brought it.

**How it shows.** One relay of three was cut off from the others 1,500 blocks of 100 KB earlier. A new bridge with no node heard it first. It received 157 MB,
where 6f7cb8e received 0.14 MB, and was `stale` until it had them all. The true tip waits for up to 2 s. Nothing is lost.

**Cause.** Once a client has delivered a block, it owes every block above it. A bridge has no use for those unless a node asks.

**No fix was made.** Two were weighed.

| Option | Why not |
|---|---|
| A client without `catch_up` drops its debt when it jumps to a new tree. | A library program with that option would skip blocks within a run. Each hidden address would have to drop it too, and they jump at different times. |
| A new client waits a moment before it takes its first tip from an isolated relay. | It is one more timer, and does not help against a relay that lies, or when the others answer late. |

**Test.** `Cases.new_bridge_fetches_from_lagging_tip`, which is expected to fail.
