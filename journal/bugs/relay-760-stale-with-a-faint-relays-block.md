# relay-760: a client that has a barely heard relay's block was `stale`

- **Found by:** a model, comparing P8 with its text at 351a803d.
- **How it showed:** In the simulator, one relay of three has a block, and its peers get only a fifth of its heartbeats. A node takes the block from it, and then reaches only the other two. It lacks nothing, and is not `fresh`.
- **Cause:** Since [deadline-13](deadline-13-fresh-under-gross-overload.md), those two say that they are behind. For clients that lack the block, P8 allows that, and may demand it. But they say it to all. The manual had listed this as a further way of being behind, which narrowed P8. It no longer does.
- **Fix:** `Behind` and an attestation name the work that the relay lacks, and count for a client that has as much. A poll names what is 2 s overdue. An attestation lasts longer, so it names all that is awaited. A new announcement leaves no room for it, so the client then polls again at once. Clients of 0.5.0 read neither, and stay `stale` as before.
- **Not chosen:** To attest the peers' tip, which old clients would have understood. The relay would sign a header that it has not validated, against P5.
- **Tests:** `OverflowingPort.ANodeThatHasTheBlock…`, and `BehindAServer.RelaysThatAreBehind…` for attestations.
