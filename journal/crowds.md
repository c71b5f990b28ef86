# Crowds in the simulator

## The problem

On real processes, ports that drop packets brought goodput down to 37% at a load of 0.7, and nothing
recovered. The simulator had never shown it. It had five clients, ports of 10 Gbit/s, and no price for
a datagram, so each failing seed had been mended with one more send.

## The model

The ports shrink with the clients, so that one block takes them 2.58 s, as a whole block takes real
ones. Three things do not shrink: the mesh, transactions sent ahead, and the relays' usage reports.
Blocks are therefore 400 KB, and those messages weigh on the packet limit only by the crowd's share of
14,350 clients.

With 718 clients, at a load of 0.7 on ports that count packets:

| | Goodput | Reach |
|---|---|---|
| Real processes, with the limit in nftables | 37% | 50% |
| Simulator | 34% | 40% |
| Simulator, 287 clients, two seeds | 32% | 37 to 39% |

One thing differs. On real processes the mesh misses P1 in that case. In the simulator it takes up to
1.2 s, and misses P1 only at a load of 3 or on `smoothed` ports.

## Release 0.2.0's rules

One seed each, 287 clients, a claim of 1.1, and 50 s to recover (110 s at a load of 3).

| Port | Load | Goodput | Reach | Datagrams a client and second | Mesh | P8 cases | Recovery |
|---|---|---|---|---|---|---|---|
| `true` | 0.7 | 70% | 100% | 20 | 0.4 s | 0 | at once |
| `packets` | 0.4 | 37% | 54% | 21 | 1.2 s | 179 | none |
| | 0.7 | 32% | 37% | 27 | 0.9 s | 42 | none |
| | 1.1 | 23% | 30% | 32 | 1.2 s | 32 | none |
| | 1.5 | 19% | 25% | 35 | 1.0 s | 33 | none |
| | 3 | 10% | 6% | 48 | 2.6 s | 17 | none |
| `smoothed` | 0.7 | 27% | 0% | 62 | 49 s | 748 | none |
| | 1.1 | 25% | 0% | 62 | 25 s | 364 | none |
| | 1.5 | 10% | 0% | 58 | 52 s | 1,196 | none |
| | 3 | 14% | 0% | 73 | 54 s | 1,292 | none |
| `slow` | 0.4 | 40% | 100% | 14 | 0.3 s | 0 | at once |
| | 0.7 | 70% | 99.7% | 20 | 0.3 s | 0 | at once |
| | 1.1 | 68% | 55% | 33 | 0.5 s | 0 | 45 s |
| | 1.5 | 66% | 38% | 37 | 0.5 s | 18 | none |
| | 3 | 57% | 19% | 45 | 0.5 s | 0 | 105 s |

In the run with 718 clients the ports dropped 55% of the data that relays sent. Clients made 701,000
requests for 1.9 million datagrams of data that got through, and 517,000 answers said only to wait or
go elsewhere.

| Other shapes | Result |
|---|---|
| Herd on true ports; with three nodes in ten serving | 3.9 s and 49 sends a client; 1.15 s and 67 sends |
| End of a hijack, on true ports | 90 to 91% useful, but 45 to 78 cases against P8 |
| The same on ports that count packets | 35% useful, and 24 to 25 s for 8 s of work |
| Slow entry, with the port sized for 2.58 s a block | Every promise held, on each kind of port. The mesh took 0.8 to 1.1 s. |
| The same, sized for 5 s (now the default) | On `packets`, the mesh took 3.2 s in one seed of two |

The slow entry is milder here than on separate machines, where the sound relays waited for 25 s.

## What clients send

Every seed holds each client to a rate and a depth, for all but the bytes of blocks and transactions.
I expected a depth of a few hundred at 50 a second. A collapsed crowd does stay within that: 160. The
ordinary seeds do not. Over 8,000 of them and 2,500 with neighbours, the depth needed was:

| At a rate of | 20 | 50 | 200 | 500 |
|---|---|---|---|---|
| Node | 16,866 | 16,204 | 12,929 | 6,571 |
| Pool | 13,524 | 12,618 | 8,143 | 3,379 |
| Serving port | 3,659 | 3,386 | 2,258 | 687 |

So those rules have no bound worth the name. The largest excesses end in offers and polls, whose
repeats belong to each submission and not to the client, and some seeds submit 106 blocks at once.
Nodes, pools and serving ports have a bound each, because a server's answers grow with its askers and
would hide what a plain node sends.

## Cost

With 718 clients a collapse took 90 s of a busy core. The profile was flat: the scheduler had 5%, and
no other function over 3%. So the default is 287 clients, and a client takes a turn 2 ms after a
datagram instead of 20 µs. Together these brought the run to 29 s. A run that keeps up takes 14 s, and a
herd 5 s. Clients share block memory and checks through the lab's assembler, which compares every byte.
