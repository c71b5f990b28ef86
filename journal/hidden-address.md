# A hidden address as a second client

**Problem.** A pool's second `--bind` address shows the pool's key in every datagram to a relay, so a
hijacker that gets one datagram knows what to take next. In a test with the public address and the relays
hijacked, 444 such datagrams left it, and it had no neighbours: the pool learnt no block and saved none.

## Options

| Option | Verdict |
|---|---|
| One client with a mode for each address | Every timer, nonce, tip and choice of what to fetch is shared, and each would have to be audited for a link, again after every change of the engine. |
| Two clients that tell each other of blocks | It saves one download. But a neighbour that gives a block to one suspect, and sees the pool's tip move, has found it; so has one that sees a node skip the pool's own block. |
| Two clients that share nothing but the user (kept) | It costs a node's traffic. The hidden one *is* a node, so it stays like one. |

The hidden client has no mempool either. With the pool's, it would be the one node that lacks nothing of the
pool's blocks. It runs only for its own datagrams and deadlines, since a shared wake-up lets a datagram to one
address time a send at the other.

What still links them: both stop when the process does, and start within 2 s. A longer delay was rejected,
since a pool that is hijacked just after its first start would have no neighbours there.

## One chain for the user

Passing on each client's own entries would break every user that compares pointers or walks parents, as the
bridge does. So a third header tree is kept, and takes a client's root when that one's tip does not join it.

A client that first reaches a relay late begins at the tip, as a new node does, and would leave the user a
gap. The first guess was that only a hidden one can be late, and that the public client's memory says what the user
has had. One seed in 600 had it the other way round. Now the joint chain keeps that record itself, and the first
client with a way fetches what is missing.

## When a block leaves from it

The first rule stopped waiting once a relay or neighbour said that it had the block. That word is unsigned, so a
rogue could lose the block; only a result counts now. The public client has 3 s if it has no way ([now 1 s](way-up.md#the-hidden-address)), and 7 s if
it has one, which is a whole block at 2 Mbit/s. Once an address is exposed, waiting protects nothing and costs
a tenth of a block interval, so later blocks go at once.

Once a handed-over block has its result, the other clients withdraw it. Without that, a cut-off public client
offered six blocks to eight relays for good, and broke the simulator's bound on sends.

A block can get out while no answer gets in. Sending it again from the hidden address, only to collect receipts,
would give that away. Two relays' signed announcements of it count instead.

## In the simulator

`tessera-sim --pools` hijacks pools, and takes half of the hidden addresses that are exposed. In 600 seeds 1,401
blocks left from one, and 258 were taken. Of 1,500 seeds, none gave an address away, and three failed at a node, a
serving port or a pool's public chain; a later build failed one of 200, at a node that was stale for 0.12 s between
its path and its chain. Those four were not traced further. The tests run the first 100.

## Exposed only to collect receipts

On [separate machines](pools-under-attack.md#on-separate-machines), a pool that heard nothing got its block out through a neighbour in 0.9 s, and had it back at its
hidden address 0.1 s later. At 3 s it sent the block again from there. The rule above wants two relays' announcements, and a neighbour passes on one
for each tip. The test of that rule had left the hidden address its relays, which a real hijack does not.

| Option | Verdict |
|---|---|
| The hidden client asks for a second announcement | No other node asks that, so the neighbour would learn whose block it is. |
| Servers pass on a second relay's announcement, or attestations count too | Not built. In the lab's hijacks many servers reach only one relay, so there is no second word to pass on. |
| One relay's word counts as saved | It breaks P3. |
| A block that a hidden client has fetched exposes no address (kept) | It may end without `saved`. The public address goes on pushing it until the timeout. |

One announcement alone only lengthens the wait to 7 s, since a lying relay can announce a header whose body it lacks.

The checker had demanded `saved` through any hidden way, which is this very exposure. It now demands that only of a block that has left from
all of its pool's hidden addresses; that the block reaches a relay is demanded as before. A first version demanded it once the block had left from any, and so
asked pools with two addresses to give up the second (seeds 93, 1489 and 2340). In 4,000 seeds of `--pools`, 8,510 blocks left from a hidden address where 8,866 had,
and 1,557 addresses were taken where 1,635 had been. The two builds also differed in how stripes are fetched.

## A gap that a review found

A block no longer leaves from a hidden address only to collect receipts. So a lying relay that alone got a pool's block can serve it back to the hidden
address and withhold it from the mesh, and no unexposed address then sends it. This was found by reading, and is [hidden-173](bugs/hidden-173-block-stays-at-one-relay.md).
