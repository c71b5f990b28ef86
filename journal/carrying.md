# What a volunteer pays for a block on its way up

**The problem.** A hijacked pool's blocks leave through volunteers, who have a daily budget. The pool spent a carrier's ration in 25 blocks
([neighbour-34](bugs/neighbour-34-one-way-pool-runs-dry.md)), and what a volunteer uploaded for a pool in a chain was not counted at all.

Figures are of `tests/attacks/carrying_test.cpp`, in virtual time: eight relays, one volunteer, blocks of 0.3 MB.

| | Before | After, at most |
|---|---|---|
| Sent to a one-way carrier for 12 blocks, with a ration of four | 138 MB | 5.4 MB |
| Sent in 30 s to one that drops uploads | 82 MB | 7.5 MB |
| Counted of the 1.9 MB that it uploaded in a chain | 0.02 MB | all |
| Uploaded on a budget of 2 MB | 3.9 MB | 2.3 MB |

## The sender

The rules for a thin uplink already give a block to one relay at a time, under a lease, and to the others only samples. So they now hold wherever
a volunteer pays, however wide the uplink. They leave two gaps, which one *turn* closes:

- A push that brings the whole block draws no request, so it earns no lease. Its relay has the turn until the push could have been acknowledged.
- The lease ends when a relay has the block, while the others still ask. Nobody has the turn for the 0.8 s that the mesh needs.

Samples alone still sent 13 MB in 30 s to a carrier that dropped them, since each relay asks five times a second. They now back off to one a second.
Doubling the wait got there too soon: after a stall of 2 s, the block of `SoundCarriers.*` was late. It grows by 50 ms with each sample.

The cost is time where the first relay fails: up to 1.2 s before the second gets a sample, of the 5 s that such a submitter has.

A pool that hears nothing sends its first whole copy once for each carrier, and later ones for every relay. One relay a round cost a carrier
only eight copies in the 60 s of a submission, but could lose the block ([neighbour-36](bugs/neighbour-36-deaf-pool-tries-relays-one-by-one.md)).
It was then sent 48, until [the way up](way-up.md) was redone. It passed on 23 of them while it had ration left, since it takes uploads for 9 s after the last new offer.
Deposits in place of those pushes were
not built: all depositors share one ration, which a flood can spend, and the carrier must know the parent.

## The carrier

| Option | Verdict |
|---|---|
| A larger ration | Not built. Headers of other chains would spend any ration, and the day's budget with it. |
| Room for each network that offers a new block | Not built. Addresses can be forged, so one block would pay for any number of copies. |
| Room for two copies, for the first network to offer it | Chosen. Only work on a recent block makes room, and it ends when a relay stands for the block. |

On real processes, 45 blocks of 0.9 MB cost the pool 45 MB. Room does not lift the rate cap: at ten such blocks a second the carrier drops
some datagrams, and each block passed 1.5 to 1.6 times.

An upload does not name its block, so a network's rooms are spent on whatever it sends, except behind the offer that begins the push of
a block with no room ([neighbour-37](bugs/neighbour-37-older-pushes-spend-the-room.md)).
Whoever hears of every block before the volunteer can make it
pass on two blocks' worth of junk each time, within its daily budget. A stranger who so took each room, and sent 50 Mbit/s of junk,
did not delay the miner's six blocks: they passed on the miner's share of the ration.

## The budget

Counting every carried block as it is would let strangers spend the whole day with blocks of other chains. So only new blocks may take the last byte.
All others together are one network under the budget's third rule, and leave a third. Bytes are charged when queued, so a push that is cancelled counts too.
