# Whether the rest of hidden-6 has a fix

A model wrote this argument for [hidden-6](bugs/hidden-6-foreign-blocks-and-visible-neighbours.md). A model tester checked it. The first half holds, once it is added that the
hijacker can disconnect before the bridge calls `getpeerinfo`. The second was rewritten to meet that tester's two objections: relays may still hear the pool, and a pool with a working hidden address could poll its public neighbours only once that fails.
Another model tester read that. It holds without a working hidden address. With one it shows a conflict between two promises, and not that no fix is possible.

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

The aim is that no neighbour sends to the pool's address by a route that the hijacker has, since the hijacker would read its source. No program knows its host's routes beyond the first hop.

A hijack of the pool's prefix takes the routes of some networks and not of others. In all three runs it takes those of all relays, and of all neighbours but perhaps one, N. All that the pool sends arrives, so the relays hear it in each.

| Run | N's route to the pool | A hidden address | What is owed |
|---|---|---|---|
| 1 | Sound | None, or cut off | P2: the block in 5 s. Only N can bring it. |
| 2 | Taken | None, or cut off | N sends nothing to the pool. |
| 3 | Taken | Works | N sends nothing to the pool. |

**Without a working hidden address.** Runs 1 and 2 differ only in where a datagram from N to the pool ends. Until N sends one, every honest host sees the same in both, the relays too. So no word of theirs can help.
In run 1 N must send, and so it does in run 2. A probe is no way out, since it bears N's address too. N may be any neighbour, and the pool hears none in run 2, so every one must have tried within the 5 s.

**With one.** The pool could meet run 3 by doing without its public neighbours while a hidden address works. But it must still turn to them in run 1, and so in run 2.
The hijacker then gets neighbours' datagrams in run 2 and none in run 3. By cutting off any set of addresses for a few seconds, it learns whether the hidden one is among them.
That breaks the promise that a pool learns blocks there at no risk. It is why [the joined client](../src/edge/client/hidden/joined_client.h) lets no state of a hidden address steer the public one's polls.
So run 3 must look like run 2, or give away the more valuable secret.

**Not covered.** A neighbour could forge its source, which most networks drop and no NAT lets in. Or it could send through a third host, which the hijacker would then see, and could cut off in its place.

What protects a pool is that its hidden address has other neighbours.
