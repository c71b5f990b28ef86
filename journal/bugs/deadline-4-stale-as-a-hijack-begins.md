# deadline-4: a client says `stale` as a hijack begins

**Found by** sweeps of `tessera-sim`: 13 of 60,000 seeds with neighbours. Rank 2. **Partly open.**

**How it shows.** A client that still has a chain, or a pair of one-way paths, is `stale` for 0.1 to 4 s.

**Cause.** Its last proof runs out 3.4 s after the last poll that was answered. It must notice the cut and find its new way in that time.
In three of the four seeds that were read, the spell began 2.5 to 3.3 s after the cut, and the way had several hops or worked in one direction only.

**Mended.**

| Cause | Fix | Test, which failed without it |
|---|---|---|
| The head of a chain went back to a relay that had died, as soon as another had answered once. | A relay that lets an attestation become overdue is asked last for 30 s. | `OnlyNeighbour.DoesNotGoBack*` |
| A search waited as long as answers had taken at the client's start. Carriers were then tried once a second, if polls to the relays' other addresses had left a token. | That time is forgotten beside a relay. For 2.3 s after the last relay is lost, carriers are tried four times a second, with tokens of their own. | `LateCarrier.*`, in one of its four cases |

**Wrong guess.** Hurrying whenever a proof was about to run out kept twenty clients of one slow server hurrying for good, and their
polls took its uplink from the block (`HomeServer.*`).

**Open.** Each hop of a chain must find its guide before the next can, and a search has a round every 450 ms. Six hops of 120 ms need
more than the 2.2 s that a proof has left. Quicker rounds would have all who are cut off together swamp each other, and a longer proof
would break the 5 s of P8. `HardWays.TheEndOfALongChain*` is expected to fail.

The sweeps also count clients that stay `stale` because a lying relay announced a real block and then lost it. That is the limit which
P8 states for a withheld block.
