# Where a pool's second address goes

**Problem.** The attack announces a more-specific of a pool's public prefix, which takes the relays'
replies unless the pool's AS is next to a host. It also announces every relay's /24, which takes
what the pool sends. An unlisted second address escapes only the first. Is that enough?

**Measured.** 8 relays, 14,000 nodes, 350 pools (five mine 75%), 48 prefixes, the worst of 192
attackers, ties to the attacker. Mining power with no path, as least / median / most:

| Pools' addresses | Synthetic, 100 seeds | CAIDA 2025, 10 seeds |
|---|---|---|
| One, naive placement | 12 / 56 / 89% | 12 / 50 / 74% |
| One, safe placement | 29 / 80 / 95% | 62 / 82 / 94% |
| A second in a network drawn like any node's | 7 / 57 / 89% | 39 / 58 / 89% |
| A second in a relay's host network | 0 in all | 0 in all |

An ordinary second network never gave zero. The attacker is chosen after the fact, and a widely
peered one offers most networks a route to all eight relays that is as good as the true one.

**Could the planner find a safe ordinary network?** With the real graph and the default placement,
`advise` was run on all 1,155 ASes that host Bitcoin nodes, as tenants. Part of every answer is
trivial, since a tenant's own host can drop its packets. But the exposure is much wider than that:
with a prefix of its own the median AS still loses its spare relay to 26% of all ASes, the two
largest hosting networks to 0.46% and 0.25%, and the best to 8 ASes. Any peer or customer of a
network can match a one-hop route to a relay.

Stubs that peer with the hosts and nobody else would be safe. That option was not built: nothing
says that they rent out servers, and one that peers with a single host loses its path when that
relay dies.

**Chosen.** The second address goes into a relay's host network. Hosts pin their routes to each
other, so that address reaches every relay of a full mesh, both ways, whatever is announced, and it
survives the death of the relay beside it. The zero is therefore true by construction, given that
the host is honest and will sell the pool an address. The rehearsal still works it out by routing,
and `RehearsalSetup::advised_second_network` turns the assumption off.

**Wrong guess: safe placement would cut off fewer clients than naive.** On average over attackers it
does, one way (97.7% kept against 94.5%). Against the worst attacker it cuts off more. Naive relays
are inside the networks with most clients, where no announcement reaches. What they lose is each
other: the naive mesh fell into a median of 8 parts. Counting only clients without a path hid
that, so the report now gives the number of parts too.

**Wrong guess: a /24 would be the usual cheap advice.** It protected none of the 1,155 ASes from
everyone. `advise` shows what it leaves, and advises it only under `--tolerate`.

## Keeping it from neighbours

A pool sent to neighbours only from its first address, but took their datagrams at any. A neighbour sent a
greeting with another secret to each port of 16 candidate addresses, and saw which secret the pool then sealed
with. Sealed messages and block data give the same sign, by an answer or by a request that is not repeated.

Checking the sender's address was not enough, since a neighbour can forge a relay's. Greetings, seals and tokens
that belong to a neighbour now count only at the address that neighbours know. A socket on a wildcard also takes
what is sent to the second address, so the datagram's destination is checked too.

A pool that named a neighbour of its own still greeted every listed one. It now asks for no list. That changed the
dice of one simulator seed, in which a block then needed 5.2 s to climb six hops that each tried their own blocked
relays for 0.5 s first. A carrier now tries them for 0.3 s.
