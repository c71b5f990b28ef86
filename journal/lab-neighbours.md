# Neighbours in the lab

## Problem

The lab reported "every promise held" for runs in which most clients got nothing, because P2 covered
only clients with a path of their own. Clients that serve each other need links between any two of
14,350 of them, and a checker that knows which chains existed.

Figures here are from a virtual machine with a load of 60 to 140 on 32 cores, unless they say otherwise.

## Links between clients

Each side emulates its own link. The sender queues a train for its uplink and hands it to the kernel
whole; the receiver looks the source port up, applies the hijack and the delay, and queues it for its
downlink. The sender then needs no look-up, and a neighbour on another host needs no special case.

A train leaves with its last bit, so its first datagram is late by the train's length. Sending each
datagram at its own time would be exact, at one send for each: a herd had 30 data datagrams to a send.
Cutting trains at 3 ms keeps a full one whole at 200 Mbit/s and bounds the error on slower links.

## Separate processes

They used to be given a roster of loopback ports. That cannot work for neighbours, whose addresses come
under a relay's seal.

| Option | Verdict |
|---|---|
| Let the process send straight to its neighbours | Its own link would be skipped, and a cut would not cut it. |
| A namespace with a TUN device | `/dev/net/tun` was closed to ordinary users on the host at hand, and a run must work in a user namespace. |
| A namespace with a veth pair and a packet socket | Kept. It needs nothing that `run` does not already. |

The loopback ports stay where nobody serves, and on separate hosts, where `swarm` needs no privilege.

## Whom a client knows

Everything else in the checker follows from the plan, so that success cannot excuse itself. Whom a
client knows cannot: the relays draw it from a secret. A client could therefore escape P2 by forgetting
its neighbours. The reach closes that gap, since it counts everyone.

What a client is owed and what it may hear are two graphs. With one, either a client would be owed
blocks through a rogue, or it would be blamed for a true proof that a `corrupt` rogue passed on.

Hops in the report are the shortest chain in that graph, not the client's own count, which rests on its
neighbours' word.

The miner behind neighbours is chosen 1.5 s before the first block, from whom the pools know then.
Blocks do not name their miner, so they can be mined beforehand.

## Rogues

A rogue is an honest client behind a filter, not a second implementation of the server. It stays listed
and keeps its sessions at no cost in code, and follows the protocol when that changes. The filter can
seal what it likes, because a session's secret passes through it in the greeting.

Silent servers are not clients, since 10,000 more of those would nearly double the swarm. They poll only
to renew their listing.

## What the checker missed

Editing a true history showed three faults that passed: a client that never said `isolated`, one that
never said `fresh`, and a pool that never said `saved`. Six parts killed with SIGSEGV passed too, since
their supervisors restarted them in time. All four now fail. Crashes are found by watching process ids,
not logs, whose wording would tie the lab to one version of the relay.

The old rule against staying `stale` counted a client as behind from each block's first byte. With a
block every 3 s, no spell was ever 5 s long, so the rule could not fire. A block now excuses a client
only once it is 1 s overdue.

`bytes_per_client` began at the first block, so bytes sent ahead were free. It now begins with the
clients: 205,997 in a run whose ports counted 208,118, mesh traffic included.

## What a herd costs the swarm

I expected the copies to dominate: 21 GB go into the kernel, out of it, and through a comparison. A
profile of the herd on a map with 14,350 clients, which got 10 to 14 cores, says otherwise.

| Share of the swarm's time | |
|---|---|
| Sending in the kernel, with the relay's gate and the receiver's socket | 40% |
| Receiving in the kernel | 10% |
| The clients' own logic | 24% |
| The swarm's links, timers and look-ups | 10% |
| Of all these, copying and comparing bytes | 12% |

Clients made 2.5 million sends a block, of which 320,000 were trains of data. A send costs 26 to 28 µs,
all told. So the lever is the protocol's count of small messages, which `sends_by_type` now reports.

| Tried | Result | Kept |
|---|---|---|
| Three sockets a thread, read without epoll, for nine with it | Time under the wake-up lock fell from 3.7% to 1.9% of the samples. The total, 26.8 µs a send against 25.6, was within the noise. | Yes |
| Huge pages for the heap, again | 27.2 µs against 26.8 | No |
| Sending a train when its turn on the uplink begins, to save holding a copy | Not built: the holding is under 4% | No |
| Bundling the small datagrams between two threads into one | Not built. Trains now pass in memory instead: see [swarm-in-memory.md](swarm-in-memory.md). | No |

On an idle 32-core EPYC, with two blocks a run and three runs each by turns, the change to the sockets
came to almost nothing. The swarm took 184.8 to 190.1 core-seconds before and 185.4 to 186.2 after, and
the whole machine 476 to 484 against 461 to 471. Time-to-all was 4.0 to 4.8 s before and 4.3 to 4.7 s
after, with a reach of 100% and a worst lag of 0.6 to 1.1 s.
