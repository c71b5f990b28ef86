# Whether the rest of hidden-6 has a fix

A model wrote this argument for [hidden-6](bugs/hidden-6-foreign-blocks-and-visible-neighbours.md). A model tester checked it. The first half holds, once it is added that the
hijacker can disconnect before the bridge calls `getpeerinfo`. The second is not proved: relays still hear the pool in run 2, and a pool with a working hidden address could poll its public neighbours only once that fails.

## Another's block

Take two runs. In both the public address is hijacked, and the pool's node then shows the bridge a valid block B that the relays lack.

| Run | Where B came from | What is owed |
|---|---|---|
| 1 | Pool software gave it to the node, as it does with no `--rpc`, or while the bridge restarts. | P1: B leaves, and only the hidden address can carry it. |
| 2 | Another peer gave it to the node. | B does not leave from the hidden address. |

The bridge gets the same bytes in both. The peer protocol does not name a block's source, and neither do the calls that the bridge makes. Anyone can mine a block with any coinbase, the pool's own included.
So every rule on payees, with any memory of earlier blocks, does the same in both runs, and fails one. Such a rule can only make run 2 cost the hijacker a reward, and only by failing run 1 for a pool that changes its payee.
To wait until the pool builds on B does not part them either: its node builds on B in both.

Nor can B leave unseen. In run 2 the hijacker may have given B to this node alone. Then whoever offers B is the pool, and the hidden address's neighbours, of which the hijacker may run some, see who does.

This leaves two ways out, and both are the operator's: a node with only trusted peers rules out run 2, and a pool that never falls back on its node rules out run 1.

**Not covered.** After a restart the bridge learns the payees anew. To store them would narrow that time. But a restart is also when a pool changes its payee and falls back on its node, so it would widen run 1's failure.

## The neighbours

Take two runs. In both the pool's polls to all relays go unanswered from some moment on.

| Run | Why | What is owed |
|---|---|---|
| 1 | The relays' prefixes are taken, and one neighbour, which may be any, has a way to them. | P2: the block in 5 s. |
| 2 | The pool's own prefix is taken. | No neighbour sends to the pool's address, since the hijacker would read its source. |

Until a datagram comes from a neighbour, the pool sees the same in both runs, and so sends the same. A neighbour that reaches the relays then sees the same in both too. In run 1 it must send to the pool's
address. So it does in run 2. Since it may be any of them, each is shown in some such run.

A neighbour could hide only by forging its source, which most networks drop and no NAT lets in. Fewer polls in peace would delay this by less than 5 s.
What protects a pool is that its hidden address has other neighbours.
