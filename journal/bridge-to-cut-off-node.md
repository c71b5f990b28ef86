# Transactions for a node that is cut off, and blocks from a node before it has validated them

## Transactions

**The problem.** A pool's node with only its bridge as a peer had no transaction after 20 s, though the bridge had their pages. It kept the tip and mined empty blocks.

| Question | Chosen | Other options, and why not |
|---|---|---|
| How they reach the node | `inv`, as a peer | `sendrawtransaction` makes them the node's own: Bitcoin Core announces them again and again, and bcoin does so even for one that it rejects. |
| What keeps the bridge from a ban | `testmempoolaccept`, or else the bridge's own check against `gettxout` | The relay's word is worth nothing where it takes the pools'. A proposed block would judge any script on bcoin too, but doubles its work, and needs a search for the bad one. |
| When | Always, less what the node has announced | A node lists dead peers for 20 minutes, so the bridge cannot tell that it is cut off. |

Without `--node-rpc` nothing can be checked, and nothing is announced.

**Shown** (real time, `Cases.cut_off_node_gets_transactions`). bcoin has only the bridge, and that only a neighbour. At a demand of 1.3, before each of six blocks, it had 100% of the fees that a connected node could mine, with blocks of 40 and of 400 transactions. Those fit a forecast many times over.

**With full blocks** (real time, `bench/pools/run cut_off_fees`): 7,000 transactions and 1.56 MB every 30 s on average, and an empty mempool at first. The connected pool is an ideal one, which has each transaction at once. Nothing had to be mended.

| Demand, way, seed | Share of its fees after five blocks, over time | Just after each of those blocks | The worst interval |
|---|---|---|---|
| 1.3, a neighbour, 1 | 96.6% | 77 to 88% | 79%, for 1 s |
| 0.8, the hidden address, 2 | 95.6% | 77 to 85% | 93% |
| 1.3, a neighbour, 3, with external validators, beside five other tests | 96.6% | 42 to 84% | 66%, between two blocks in a row |

So the share is below 80% for a moment after many blocks, and the more so after two in a row.

**Wrong guesses.**

- That a forecast of 1.5 blocks would leave the node half of the fees after each block. As a rule it has three quarters or more.
- The first test of forged transactions passed with the check of signatures taken out: bcoin does not punish a bad witness. It now also counts what was offered, and fails so (306 offered of 300 valid).
- With a block 1 s after its transactions, the share fell to 45 to 83%. The relay gives up a well-paying child whose parent was passed over, before it has paged it. And the only neighbour stopped giving pages after a few blocks that its forecast had missed, probably by its own pause. A request now wakes a server that has paused, and this timing was not run again.

## Blocks

Bitcoin Core sends a high-bandwidth peer each block before it validates that, and answers `getblocktxn` at once, but `getdata` only afterwards. That is from its documents: no Core was run, and the gain is not measured. bcoin validates first either way.

The bridge asks for every transaction, and uses no short id. A node is near, so that is one round trip, as any single missing transaction would be, and it needs no mempool and has no collisions. A pruned bcoin never answers, so after 0.5 s the block is asked for whole.
