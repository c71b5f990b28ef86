# What `null` promises beside a hidden address

**Problem.** Only the bridge that was given a block knows that it is the pool's. It said `null` once the node had the block, and a hidden address sends 1 s later.
A kill in between kept the block in: at [a restart](bugs/hidden-5307-killed-bridge-disowns-block.md), and at [a spare](bugs/hidden-5308-spare-keeps-block-in.md).

| Option | Verdict |
|---|---|
| Sync the hash before the block goes anywhere | A slow disk would lose races. |
| Give each block to both bridges | HAProxy cannot copy a call, and the bridges do not know each other. |
| Let the spare recognise the block | [Nothing in a block shows that](hidden-6-limits.md). |
| Always answer once the block is out | With the relays down, every pool with a hidden address would be told `"inconclusive"` of blocks that win. |
| **Answer once the bridge's end can no longer keep the block in** | Chosen. Until then the call is open, and a proxy or the caller repeats it. |

A lone bridge needs the hash durable, or the block out. One with `--site` may have a spare that takes over for good, so it needs the block out, and holds the call for as long as it has a route.
With `--trust-node-blocks` any bridge sends the node's block, so nothing waits.

## Suspected faults of the hidden address

| Suspicion | Run | Result |
|---|---|---|
| `--api` lists hidden addresses | `Cases.hidden_address_answers_on_pools_ports` | Real: hidden-5302. The metrics do not. |
| Any local caller exposes one | `Cases.wrong_password_exposes_hidden_address` | Real: hidden-5306. |
| So does an ancestor of the pool's block | `Cases.own_block_waits_behind_foreign` | It does, and must: the pool's block is worthless to relays that lack its parent. |
| A block that pool software gives only to the node stays in | `Cases.hidden_kept_from_foreign_block`, `Cases.hidden_exposed_by_foreign_block` | It does, with `kept_in`. The bridge gets the same bytes as from a hijacker's peer, so [no rule serves both](hidden-6-limits.md). Behind `haproxy.cfg` it takes the end of both bridges. |
| The hijacker sees the public address's neighbours | None new | [The same argument](hidden-6-limits.md) has it. |
| A relay sees both addresses start and stop together | None new | So they do, within 2 s. A kill stops both whatever the bridge does, and a late start leaves a hijacked pool [without neighbours](hidden-address.md). |
