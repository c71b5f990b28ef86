# Forecasts under mixed fees, steady transactions and races

## Method

The lab's transactions all paid one rate, so nothing tested a forecast's choice. `fees = "mixed"` is a market: rates over two
orders of magnitude, a backlog of three blocks on the lowest quarter of the scale, and a miner that takes the dearest that wait.
A backlog wholly below the new transactions would have been simpler, and would have hidden the main fault below.

The host had two to three times more busy threads than cores, and the lab's times on it were noise. So these figures come from a
throwaway program, which is not in the project. It ran the production relays and clients on the simulator's clock, with the
lab's plans, blocks and mempools, at a tenth of the size: 1,400 nodes, 35 pools and ports of 1 Gbit/s. A validation took 8 ms and
other work none. **It shows what the protocol costs, and nothing of the CPU**, which decides the lab's times at full size.
Times are the worst block's. Every client got every block.

| Scenario, seeds 3, 4, 5 | Before | After |
|---|---|---|
| `world-typical`, seed 3 alone | 272 ms, 288 KB | 274 ms, 290 KB |
| `world-mixed` | 509, 480, 524 ms; 414, 396, 398 KB | 263, 247, 322 ms; 279 KB each |
| `world-steady` | 870, 1,155, 848 ms | 791, 820, 470 ms |
| Its sends for each client and block | 39, 29, 39 | 31, 21, 30 |
| `world-steady` with mixed fees, seed 3 | 1,618 ms, 398 KB | 1,136 ms, 263 KB |

## Mixed fees

Two changes were made together, and not timed apart.

**Rates were compared in steps of 41%.** A block that took the top of the backlog's step "passed over" the rest of it, so the relay
gave up what the next block took: from the third block on, most nodes needed a round trip. Rates are now exact to a 128th of a
unit a byte. Finer ones would split transactions that are meant to pay alike, since fees are whole units. On a chain with a weight
limit they are by weight, which the coarse steps had not needed.

**A page was dropped in the instant of its retirement**, once pages filled three times the capacity or numbered 128. What still waited
on it was then sent again, whole, to clients without a mempool. Retired pages now stay for 5 s. They are also retired later, at
three quarters used for half, since each repeat costs every follower a sketch; a newcomer pays for that once.

## Steady transactions

The last second's transactions are on no page, so a round trip is the rule, and the relays need 170 to 390 ms to hold such a block.

| Cause | Mend | Gain, on seed 3 |
|---|---|---|
| A recipe carried 64 KB of "news" that was only late, to mempools that had it and had to ask anyway | Short ids only, when over 24 KB of public ones are late | Recipes of 9 KB for 70; the median node 55 to 115 ms sooner |
| Three pages a second, each four sends for each follower | Three in two seconds, except for bursts | With no limit, two and one a second: 39, 35 and 30 sends. At one, nodes without a mempool were some 100 ms later. |
| A rival cost up to 200 ms of waiting and three round trips | It is announced at once, with a recipe | The worst node with a mempool: 911 ms to 628 |
| A block 80 ms after its parent cancelled the parent's recipes | They finish first | That parent: 555 ms to 408, and recipes for 99% of nodes where 66% had one |

A rival's notice is a description that nobody asked for, which [was once a fault](inputs.md). It counts only as a relay's first
word about a block that is wanted or that its announcement lists, so it can do no more than an answer.

## What is left

- The worst nodes have no mempool, and in a race fetch the late 300 KB once for each side. The second download could wait for the first's gaps.
- With blocks of 4 MB they fetch 5.1 MB for each, partly because they lose the pages under way when it comes.
- With ports of 150 Mbit/s, forecasts still make the last pool later (1.0 s for 0.37), and the port overflows, probably
  because nothing paces the mesh's transactions while pages fill it.
- The aim of 0.4 s for steady transactions is below the time that the relays need plus one far round trip.
