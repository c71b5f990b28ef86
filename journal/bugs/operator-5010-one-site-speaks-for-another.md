# operator-5010: a site, a peer or a node spoke for power that was not its own

- **Found by:** a model tester, in the first hour of [the rule](../signed-blocks.md). Each credited a deposit that was then undone.

| Case | Cause | Fix |
|---|---|---|
| `one_claim_hides_site_that_never_claims` | A stated share needed only the sites that had claimed a block. | It needs all of the pool's sites. So an idle spare that is down holds a share that its pool has not claimed. |
| `emptied_relays_forget_cut_off_site` | An emptied relay got its peers' claims, and not their sites. | They give it each site's sign, and it vouches for nothing until they have answered. |
| `liar_rewrites_emptied_peers_shares` | On a roster of two, the only peer's unsigned word counted. | It always takes two. |
| `tiny_pool_claims_at_emptied_relays`, `tiny_pool_claims_stated_pools_blocks` | A relay that had not resynced had heard of no block, so every claim was in time. The second only held deposits. | A pool's claim is in time only at a relay that listens and is level with its peers. |
| `older_roster_leaves_out_new_pool` | A relay took its peers' word for a pool that it did not list yet, and left those blocks out as a closed pool's. | They stay unlisted. |
| `other_peer_signs_for_lost_node` | A bridge whose `--node-rpc` was down signed the tip of any peer. | With `--node-rpc` it signs only those nodes' tip. |

- **What is left:** On regtest with no stated share, an emptied relay that is given no claim takes the chain for one that was begun by hand.
