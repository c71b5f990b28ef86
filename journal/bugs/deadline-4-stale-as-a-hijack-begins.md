# deadline-4: a client says `stale` as a hijack begins

**Found by** sweeps of `tessera-sim`: 13 of 60,000 seeds with neighbours. Rank 2.

**How it shows.** A client that still has a chain, or a pair of one-way paths, is `stale` for 0.1 to 4 s.

**Cause.** Its last proof runs out 3.4 s after the last poll that was answered. It must notice the cut and find its new way in that time.
In three of the four seeds that were read, the spell began 2.5 to 3.3 s after the cut, and the way had several hops or worked in one direction only.

**Mended.**

| Cause | Fix | Test, which failed without it |
|---|---|---|
| The head of a chain went back to a relay that had died, as soon as another had answered once. | A relay that lets an attestation become overdue is asked last for 30 s. | `OnlyNeighbour.DoesNotGoBack*` |
| A search waited as long as answers had taken at the client's start. Carriers were then tried once a second, if polls to the relays' other addresses had left a token. | That time is forgotten beside a relay. For 2.3 s after the last relay is lost, carriers are tried four times a second, with tokens of their own. | `LateCarrier.*`, in one of its four cases |
| A search greets its neighbours again. Half of those greetings brought a new secret, and every answer that was on its way under the old one was dropped. | A client still accepts the former secret, and takes no new one while its poll is answered. That cut the story's longest spell from 1.7 s to 0.27 s. | `HardWays.TheEndOfALongChain*` |
| A server with no guide passed its askers on only with its next round, every 450 ms. | After half a round it passes them to two close neighbours every 100 ms, for 3 s. | The same |

**Wrong guess.** Hurrying whenever a proof was about to run out kept twenty clients of one slow server hurrying for good, and their
polls took its uplink from the block (`HomeServer.*`).

I first blamed the rounds alone, and quicker ones changed nothing, because of the lost answers. Hurrying from a search's first moment cost 6 more sends for each client and block
under the attack, at an eighth in virtual time. Waiting half a round leaves 0.6.

**Limit.** A proof has 2.2 s left when the cut is noticed. The story's chain has a round trip of 1.3 s. A much longer one, or a loss on it, still gives a short `stale`, which is then true: there is no proof.

The sweeps also count clients that stay `stale` because a lying relay announced a real block and then lost it. That is the limit which
P8 states for a withheld block.
