# deadline-2000: the search at a hijack's onset held up its first block

- **Found by:** traces of the last clients in `world-attack` and `world-shifting`. No promise broke.
- **How it showed:** A server that reached one relay and heard no neighbour took 1.8 s. A node with only one-way paths took 0.9 to 1.9 s.
- **Cause:** Polls of silent neighbours spent the send budget, so requests left 400 ms apart, and went to relays that were not yet known to be dead. Carriers were tried only once attestations were overdue.
- **Fix:** See [the entry](../hedging.md).
- **Wrong guess:** That a carrier had to be chosen before the hijack.
- **Tests:** `Onset.*`.
