# relay-760: a client that has a barely heard relay's block is `stale`

- **State:** Open. No fix has been tried.
- **Found by:** a model, comparing P8 with its text at 351a803d.
- **How it showed:** In the simulator, one relay of three has a block, and its peers get only a fifth of its heartbeats. A node takes the block from it, and then reaches only the other two. It lacks nothing, and is not `fresh`.
- **Cause:** Since [deadline-13](deadline-13-fresh-under-gross-overload.md), those two say that they are behind. For clients that lack the block, P8 allows that, and may demand it. But they say it to all. The manual had listed this as a further way of being behind, which narrowed P8. It no longer does.
- **A possible fix:** Such a relay names the work that it lacks, and its answer counts for a client that has as much. Attestations would need that too.
- **Test:** `OverflowingPort.ANodeThatHasTheBlock…`, which is expected to fail.
