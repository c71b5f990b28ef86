# operator-3900: the only record left set the pools' shares

- **Found by:** a model tester, as what [operator-3300](operator-3300-one-peer-misleads-emptied-relay.md) left. It was listed as a limit at first.
- **How it showed:** Every relay but a liar had lost its disk, and no `pool_percent` was stated. With 75% of the mining power cut off, clients were told 0%, whether the cut came before or after.
- **Cause:** One witness was believed, and none meant a new network. The liar could give a pool no blocks, leave it out, or say nothing. It could also date the pool's signs, and so pass on old ones for good, even beside `pool_percent`.
- **Fix:** A relay with no record doubts every listed pool, unless it first advertises the genesis block. Only two witnesses end that, or 288 blocks of its own count, or a day's silence of the pool.
  Meanwhile it signs no share while such a pool is unheard, and takes no passed-on sign of one that has not reached it. The doubt is stored and told, so it is no second witness for the liar.

| Way | Verdict |
|---|---|
| Ignore a lone peer, and begin as a new network | A dark pool is then never heard, and counts for nothing. That is wrong even if nobody lies. |
| Take the worse of its word and the relay's own count | With few blocks the own count is one pool's equal share, and a liar only has to agree with that. |
| Never know while a listed pool is unheard | A spare key would hold the deposits of every new network. |
| **Doubt only after a loss, and only of pools that are silent** | Chosen. While all are heard, no share matters. |

- **Cost:** With two relays, one lost disk leaves one witness. So exchanges then hold while any listed pool is silent, an idle key too, for a day at most. `pool_percent` ends that at a reload. A peer that leaves out a dark pool looks the same.
- **What is left:** Relays that have all lost their disks, and that get the chain only after they have begun at the genesis block, are a new network for all they can tell. So are relays that are upgraded from 0.5.0, whose records have no pools.
- **Wrong at first:** The simulator's relays start with a chain and had no record, so all doubted. They now start with an empty one, which serves only if the relay has missed no block.
- **Tests:** `EmptiedRelays.*`, `DarkMiningOfThreeRelays.*` and `Returning.*`.
