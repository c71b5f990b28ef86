# What a client costs the lab

## The problem

A client took 285 KB of the lab's memory, and 24 to 29 µs for each exchange. That fills 32 cores at about
14,000 clients, and would take 20 GB at 71,000.

## Memory

By heaptrack, for 500 clients with eight relays after four blocks; one in seven serves. The last row is by
arithmetic, for 71,000 clients.

| For each client | Before | After |
|---|---|---|
| The tips and sizes that relays have signed: relays that agree now share one copy | 36.6 KB | 4.1 KB |
| Room for 200 recent blocks, which only a client with hidden addresses uses | 6.3 KB | 0.2 KB |
| Its whole heap, with the other changes of those days | 144 KB | 110 KB |
| The reserve for its link: now a share of what the ports can send in 200 ms | 131 KB | 28 KB |

With 3,585 clients on two 1 Gbit/s ports, the lab's largest size fell from 1,175 to 1,179 MB to 481 to
514 MB, in four runs of each. Up to 15,000 clients on eight 10 Gbit/s ports the reserve is as it was.

The reserve is there to spare the first block its page faults. Whether the smaller one adds lag is not
known: those runs had a load of 70 to 100 on 32 cores, and lagged by 0.1 to 1.5 s before and 0.6 to 1.4 s
after. The size fell by more than the two savings together, so the links seem not to have outgrown it.

The largest of what is left are the eight contacts (21 KB), 32 neighbours (15 KB), the client's own object
(9 KB), and 64 KB of recent seals in each server.

## Processor time: no gain

The floor for an exchange with a relay is about 5 µs in real time: 3.9 for the send, 0.75 for the read, and
two seals. In virtual time it is under 1 µs. On an eighth of `world-attack.toml` the swarm took 19 µs for
each send, on a loaded machine.

The profile is flat. No function of the client has more than 2.5% of the swarm's time. Each datagram is followed
by a whole `advance()`, which looks at every contact, and in a server at every watcher, in memory that has
gone cold since the client's last turn.

| Tried | Result, as processor time of one virtual run of 1,035 clients beside the usual build | Kept |
|---|---|---|
| `-fno-semantic-interposition`, so that `-fPIC` does not prevent inlining | 2.7, 1.8 and 0.1% less | No |
| That, and link-time optimisation | 1.6% more; 3.3 and 3.4% less | No |

I had expected 10 to 20%, since many of the hottest functions are one line long. The history was the same
byte for byte, and so was nearly all of the time: those lines wait for memory.

The dearest functions are `Watchers::repeat`, `Freshness::first_proven_lacking`, `Usage::account_of`,
`NeighbourSide::carriers` and `Chain::on_attested`, with 1.5 to 2.5% each. Caching their answers was not built.
Under attack a client sends about 280 times for each block, and 7 of those are requests, so the gain is in
sending less, and in an `advance()` that visits only what is due.
