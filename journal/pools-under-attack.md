# One-way paths and hidden addresses, at full size and on separate machines

**Problem.** Both had passed in the simulator and the planner. Neither had run with 14,350 clients, or behind a real node. These runs were made by a
model that wrote neither. [Performance](figures-0.4.0.md#attacks-and-mining-power) has the figures.

## Reach against a tuned attacker

Aimed at nodes, reach is 97%, where 0.2.0 had up to 99.86%. My first guess was that those clients had lived on the unasked pushes that were deleted.
The routing model says otherwise. With seed 2201, 444 clients lose every relay, none of them hears one, and 440 hear no server that does. Nothing can reach those,
under any protocol. The attacker has changed: it now takes whole networks that have no server, since the largest hosting AS no longer pays.

So the tuned attacker hardly tests one-way paths. The lab got `two_way_attacker`, which aims as before. With seed 2201 that leaves 3,158 clients without a relay,
of which 2,036 get their blocks with no two-way chain. 46 are cut off, where the two-way model has 14.3%. That first run showed three faults.

| Fault | Cause | Outcome |
|---|---|---|
| The last two blocks reached nobody | The lab had chosen one pool twice. Its first block exposed its hidden address, which the attacker took. | The lab chooses such a pool once. |
| Up to five clients missed blocks that the checker owed them | Those that I traced hear only relay 7, and no neighbour of theirs has a path to it. The checker counts a chain through any neighbour's neighbour. A carrier tries only its guide. | **Not mended** |
| Up to 47 clients were late, by 4 s at most; most had no mempool | The block from the hidden address left 3 s late, together with the next one and just before a relay died. Many clients had only one relay. | Not traced further |

With the lab mended, the same seed had 50 late deliveries, and a reach of 99.83 to 100% for all blocks but the one from the hidden address (94.4%).

Options for the second, none built:

- A random next hop, steered by the client. Few servers had that relay, so the search would take far more than 5 s.
- Servers tell each other which relays they reach. That is a routing protocol, with liars.
- Any relay passes a carried datagram on to the one that it names. Every neighbour with a way would then do. But a relay cannot check another's
  seal, so it would pass unproven datagrams through its gate and on to its peers. This is the one to try, with an allowance of its own.

## Runs that were set aside

Four were void, on a busy machine where the lab lagged or its flood fell short. Each was run again with the same seed, and held. The first two used the same protocol again; the other two a later build.

| Aim, seed | The lab's lag | Reach | Broken |
|---|---|---|---|
| `nodes`, 2201 | 19.9 s | 2.6% | P1, P2, P3, P7, P8 |
| `mining`, 2202 | 1.8 s | 99.7% | P2 and P7: 46 late deliveries |
| `pool-networks`, 2204 | 1.4 s | 98.1% | P2 and P7: 32 |
| `pool-networks`, 2205 | 1.2 s | 97.1% | P2 and P7: 259 |

One that was not void broke P2 and P7 on 5df22c3: with `mining` and seed 2203, a client without a mempool had the first block of the hijack after 5.8 s. It heard only one relay, and so did its eight near neighbours.
I did not trace it. A later build, which gives up owners that a hijack has taken, held with that seed, and took 2.2 s. One run cannot show that this was the cause.

## On separate machines

Six virtual machines of one or two cores, 70 to 120 ms apart with 0.2% loss and an MTU of 1,500, ran the package of 5df22c3 as in [the trial](../docs/trial.md): two
relays, and a volunteer, a node and a pool with bcoin. The sixth was the pool's second line, a NAT router reached by VXLAN. They had no systemd.
In each step, each of the three made a block of 900 KB, with the pool's given to its bridge by `submitblock`. All three nodes ended every step on one tip.

| Step | The node's block is saved after | The pool's |
|---|---|---|
| No attack | 277 ms | 173 ms |
| Both lose the relays | 163 ms | 191 ms |
| The node has one-way paths; the pool hears nothing in public | 201 ms | 3,167 ms, [from the hidden address without need](hidden-address.md#exposed-only-to-collect-receipts) |
| The pool cannot send in public either | 114, 144 ms | 503, 506 ms |
| Both bridges are killed and restarted | 258 ms | 3,500 ms |
| Both relays restart | 283 ms | 505 ms |

## What a user was told wrongly

These showed on those machines, or in the same trial between network namespaces.

| What happened | Change |
|---|---|
| A hidden address that had never worked raised no trouble, since a node polls nobody until it is admitted. | An address that has never been answered counts. |
| One that worked through neighbours was called dead. | It is a trouble only when it has no way. |
| An exposure had one log line, without a time. | It is a trouble, so it has a hook, a metric and an alert. |
| A restart in a hijack said `route: none` while `fresh`. | A hidden client's way counts before its route has settled. |
| Blocks on one-way paths "came by neighbours". The way of a hidden address was guessed from the public one's counters. | They come by relay, and the client says which address brought each. |
| A carrier did not list the clients that it carried for. | It does, for 10 s. |
| A pool with a hidden address turned `stale` on a chain with no block yet, since the genesis block counted as lacked. | It does not. |
| The manual never said which chain bcoin needs, or how to run a relay without systemd. | It does. |

Left as it is: an exposure is forgotten at a restart. Any block that the relays lack can expose the address, also one that the pool's node had from a peer.
Keeping those back would strand a pool that submits to its node alone.
