# One-way paths and hidden addresses in the planner

**Problem.** With neighbours, an attacker aimed at nodes still left 14% of them able to learn blocks but
not to spread them, and one aimed at pools' networks cut off up to 47% of the mining power. Two remedies
were estimated against attackers that knew nothing of them: carrying a datagram one way, with the relay
answering directly, and a hidden second address for each pool. Those estimates had to face attackers that
do know.

All figures are from the model: CAIDA's graph of September 2025, the January 2024 census by prefix, the
eight hosts that `place` chooses, 14,000 nodes, 350 made-up pools of which five mine 75%, 48
announcements, the worst of 192 attackers, and no renting at hosts. `tessera-plan advise` prints them;
docs/placement.md has the command.

## The rules

Each server has a set of relays to which it has a way. A two-way link passes the whole set on. A link
that works only outward passes on those relays whose packets reach the client. So a carrier must itself
have a working way to the relay, and one that hears nothing carries nothing. The model does assume that
a datagram finds that particular relay through any neighbour of any carrier. A client that carries only
toward its guide will do worse; that was not measured.

The sets are a fixed point over the servers alone, which ends early for each that has every relay that
any server has. Six full-size hijacks, two for each aim, take 88 s of CPU.

## Tuning the attackers

| Change | Why |
|---|---|
| The estimate knows that a network which still hears a relay needs only a way out | Else it spends 48 prefixes on the fullest AS, for nothing |
| A new plan: take only the servers that have a path of their own | Every chain and every carried datagram ends at one. This is what beats 72 servers, below. |
| Surrounding a network also takes those that could carry to a relay that it hears | The same, for one network |
| `pool-networks` gets the plans that only `nodes` had: all servers, and surrounding | It had relied on servers elsewhere having blocks |
| `pool-networks` may spend two thirds on nodes at large | Only such harm can hit a hidden address |
| `mining` takes, of the ASes that leave 40% without a relay, the one that leaves most with no way | It had ranked them by relays alone |

The attacker is chosen by *expected* harm: a hidden address is lost as often as any client, or, once
exposed, as often as a client that depends on its own prefix. Choosing the worst of 192 by the true
outcome would let it aim without knowing: the AS that happens to host a large pool's hidden address is
often in the sample. A test moves the hidden addresses and expects the same announcements. What each
change gains by itself was not measured.

## The table again

The share that cannot both learn and spread, with 30% serving and one prefix for each relay: median
(worst) of 11 seeds. The earlier estimate, against untuned attackers, follows each slash.

| Design | Aimed at nodes: clients | mining power | Aimed at pools' networks: mining power |
|---|---|---|---|
| Two-way links | 14.3 (14.8) / 14.3 (14.5) | 3.3 (34) / 16 (34) | **45 (61)** / 17 (47) |
| One-way paths | 3.0 (3.3) / 2.5 (3.3) | 0.6 (16) / 0.9 (16) | **30 (60)** / 16 (31) |
| A hidden address | 14.3 (14.8) / 14.3 (14.5) | 0.0 (0.1) / 0.1 (0.1) | 0.0 (**15**) / 0.1 (0.1) |
| Both | 3.0 (3.3) / 2.5 (3.3) | 0.0 (0.1) / 0.1 (0.1) | 0.0 (0.1) / 0.0 (0.1) |

- Pools without a hidden address fare about twice as badly as was thought.
- **A hidden address alone is not enough.** Without one-way paths a cut-off pool cannot send, so 31%
  (61%) of the mining power had to send from its hidden address. In three seeds a large pool then lost
  that too. The estimate had not let the attacker take an exposed address.
- With both, 0.4% (15%) is exposed, and at most 0.1% cut off under any aim. One large pool was exposed in
  one seed, and its hidden address survived being taken; another draw may not.
- With two-way links, two seeds kept 95% of the clients. The fullest AS costs the whole budget, so one more
  server that it can reach saves it.

Two stronger attackers are not modelled. One aims anew after an exposure, at both of a pool's networks; the
exposed share bounds what it gains. The other reads a hijacked pool's neighbours off their replies, and can
afford the prefixes of all 24 far ones.

## An operator's own servers

36 servers, no volunteers, seed 1. Reach, with the mining power cut off without hidden addresses.

| Placement | Networks | 8 prefixes, `nodes` | 1 prefix, `mining` |
|---|---|---|---|
| None | 0 | 55.5% (57%) | 24.1% (95%) |
| 12 rounds, each to the networks that then lose most | 7; 3 | 88.0% (2.8%) | 24.1% (95%) |
| 3 such rounds | 18; 13 | 94.6% (1.2%) | 24.1% (95%) |
| One each, to the 36 that lose most | 36 | 94.8% (16%) | 99.9% (15%) |
| By loss, each further server counting an eighth | 31; 29 | 95.1% (1.0%) | 99.8% (15%) |
| The same, with six next to most hosts (kept) | 31; 29 | 95.7% (0.9%) | 99.8% (15%) |

Rounds that let the attacker choose again were expected to win, and lost: a network that no server can
help stays the worst loser, and draws every round's servers. The six gateways matter most on a small
graph, where nine servers in the worst networks had no relay between them and regained nothing.

With one prefix for each relay no placement helps against `nodes`: 21.7% with 36 servers, and 23.9% with 72.
The guess that any 41 servers outrun a budget of 48 was wrong, since only those that keep a relay need be
taken. With 8 prefixes, 36 servers leave 30% of the mining power cut off under `mining`, and 15% in spite
of hidden addresses: two large pools can send nowhere, and one loses its hidden address once it is exposed.

## Capacity

`capacity` called a 1 Mbit/s port enough beside a mean load of 371 Mbit/s. It sized the port for one block,
which neighbours could carry alone, and took the mean from the port that it was given. Crediting neighbours
in both would have been consistent too, and would still have said 1 Mbit/s: nothing for polls, and nothing
for the day that volunteers leave. Now the mean counts no neighbours, and every figure follows from one
rule, in bits and in packets. A test feeds each answer back in, for 40 random networks.
