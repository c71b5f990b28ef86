# relay-581: a deaf relay that had announced nothing made all clients stale

- **Found by:** Seed 312 of `Fixed/Seeds.KeepEveryPromiseAlongChains`, once the fix of deadline-415 had moved its timing.
- **How it showed:** A restarted relay heard no peer, and so never advertised. A client gave a block to it alone. Both peers then said that they were behind, and every client stayed `stale`.
- **Cause:** One deaf peer that is ahead counts, since it may have announced the block. A peer that resyncs has not.
- **Fix:** Such a peer does not count by itself while its inquiries keep coming.
- **Cost:** Whoever replays a deaf relay's inquiries keeps it from counting, as cutting its heartbeats does.
- **Test:** `Lagging.NotByADeafPeer*`, which failed before.
