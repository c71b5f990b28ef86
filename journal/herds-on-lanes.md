# Why herds on lanes were slow in real time

## The problem

With lanes, `world-herd` took 3.2 to 3.35 s in real time, where it had taken 2.0 to 2.2 ([figures](figures-with-lanes.md)). In virtual time it took 1.2.

The guess was that decoding and hashing overload the lab. That was wrong: the swarm does both once for all clients. A profile on 32 idle cores showed them
all busy for 1.6 s of each block, with about 30 s of the swarm's processor time and 10 of the relays'.

| Cause | Its size | Change |
|---|---|---|
| Each datagram passed singly through the link, the log and the client, and was copied or compared four times. | About 12 s a block, or 570 ns each | A client takes `Pieces`, which may be a run. The swarm hands over a train with no copy. |
| Each train woke all of a client's modules. | About 100 turns for each client, by arithmetic | A turn in which only stripes move runs the receiver and the pusher alone. |
| Each pass of the tracker looked at all 40 holders. | 1.2 s a block | It looks at neighbours only if a relay denies a block, or several are wanted. |
| Two spare stripes, and a send of its own for each announcement | 24 of 95 sends, in separate runs | Eight lanes. An announcement leads its stripe's first train. |
| Late lanes were stopped and asked for anew, and then pulled from the relays. | Up to 74 questions from one client; 280 to 520 KB from relays, against 135 | A stripe that begins is progress, the first may take twice the parents' load, and further questions are damped. |

## Real time

Full size on 32 idle cores, seeds 6101 to 6103. The two commits of each pair ran by turns. The second and third runs of the first two pairs were under a profiler.

| Code | Worst block, s | KB from relays | Pool delay, ms |
|---|---|---|---|
| Cheap turns, ten lanes | 2.90, 3.18, 2.96 | 284, 443, 369 | 459, 532, 533 |
| The same with eight | 3.22, 3.26, 3.03 | 489, 516, 388 | 492, 515, 544 |
| 6f7cb8e | 2.14, 2.18, 2.36 | 155, 125, 126 | 388, 377, 498 |
| Also runs, the tracker and the damping | 1.85, 2.12, 2.96 | 184, 305, 394 | 472, 497, 642 |

So fewer bytes alone made it worse: while the cores were full, more clients fell back on the relays. The last row's changes were not timed apart.
In its third run the cores waited 19 s for their host, against 2 for 6f7cb8e.

## Virtual time

`world-herd` at an eighth, seed 2, one run each: the last client of the first three blocks. Blocks are 3 s apart.

| Step | Last, ms | Sends | KB from neighbours |
|---|---|---|---|
| Before | 931; 994; 1,155 | 93 | 1,842 |
| Joined announcements; no end of the body behind a notice | 1,022; 966; 1,048 | 84 | 1,847 |
| The receiver that judges by when a stripe should end | 1,081; 967; 1,032 | 88 | 1,834 |
| Eight lanes | 1,023; 960; 1,018 | 73 | 1,574 |
| Damping, and other work on polls | 1,036; 997; 1,057 | 78 | 1,592 |
| A stripe that its parent does not own costs twice as much | 1,006; 995; 1,001 | 78 | 1,592 |
| The last lanes get the line that the first have left; the quickest pools go first | 987; 928; 1,012 | 78 | 1,587 |

At full size the last row took 1,151, 1,073 and 1,213 ms, which is no clear gain on 1,182 to 1,240. With every pusher held to 40% of its port, an early form
of the damping cut the bytes from relays from 436 to 335 KB, and the questions from 9.5 to 6.5, at the same time-to-all.

Spares do nothing for the last client, since among thousands one always has three late parents.

`whole-network` at a twentieth, with no events or rivals, seed 71: the first block, and the pool delay of two blocks, which were 5 to 10 s apart.

| Step | Last, ms | Pool delay |
|---|---|---|
| Before | 2,714 | 1,019 |
| No plans in a herd; bodies take turns with heads; leaves ask neighbours for what the head leaves | 2,343 | 678 |
| Eight lanes and the damping, with plans for pools | 2,219 | 1,113 |
| Without those plans | 2,053 | 960 |
| Pools keep their lanes in a full table; the last lanes are hurried | 2,256 | 547 |

With that scenario's own six blocks, of which the first two are 1 s apart and the fourth and fifth are 0.4 s apart:

| | Last, s | Pool delay, ms | KB from neighbours |
|---|---|---|---|
| Before | 3.31; 2.92; 2.78; 5.18; 4.69; 2.97 | 1,111 | 2,511 |
| After | 3.51; 3.04; 2.35; 4.27; 5.01; 2.33 | 571 | 2,228 |

So blocks that overlap gained nothing, and the target of 2 s is missed. Their last clients pull beside lanes that still flow, once 2.5 s have passed.
Waiting for an object that is nearly whole ([patch](herds-on-lanes-wait.patch)) gave 3.41; 3.04; 2.39; 4.23; 4.76; 2.74, and was not kept.
Pools held lanes at their relay in all of these runs. They are now pushed a plan instead.

## What bounds it

The busiest relay's port. In the herd it sends 160 MB to pools and 230 MB to servers, which takes 390 ms, while four other ports are idle after 100. The last
server then needs 235 ms for its lanes. Servers' uplinks are never more than 68% busy.

| Tried or weighed | Result |
|---|---|
| A server's price includes its wait at the relay ([patch](herds-on-lanes-lead.patch)) | 1,073; 1,054; 1,136 against 1,023; 960; 1,018. Early servers took up to 480 ms of lanes. |
| Pushing any size to a client with few lanes | `low_serving_cap_collapses` took 5.2 s, against 3.7. A client now takes only what its parents' ports carry in 2 s. |
| The price above, with nine lanes | 1,122; 997; 990, and ten more sends |
| A late server takes its stripe from a far relay, or from a neighbour that owns the same | Not built. Each should gain about 100 ms, and makes a server depend on one more path. |
| The relay feeds all servers at once, and they pass on parts of a stripe | Not built. It should gain 250 ms, and needs a digest for each part. |
| Small pools go after the servers | Not built. It should gain 130 ms, but a relay does not know a pool's share. |

## What was not deleted

`push/` has 1,520 lines of code, where it had 1,270. A relay's plans still carry recipes, which are the best case of an ordinary block.
A serving port's lowered rate is all that keeps pushes from flooding a slow uplink ([deadline-46](bugs/deadline-46-pushes-flood-a-slow-uplink.md)).
