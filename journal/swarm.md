# A swarm that measures the relays and not itself

## Problem

The targets are measured through 14,350 clients that share 32 cores with eight relays, while 21 GB
pass for each block. Every cycle and every stall of the swarm counts against the product.

All figures here come from a shared virtual machine with a load of 30 to 100 from other programs. Runs
had a raised priority and got about 23 cores. Most comparisons are single runs, so differences under
about 15% mean little.

## Choices made from reasoning, with no rival built

- A few wildcard sockets for each thread, told apart by destination address. A socket for each
  client would not fit the limit on open files at 143,500.
- Links start from the kernel's timestamp, so a late read cannot fill an emulated queue.
- Delay comes before the queue. The other order lets two relays' trains leave the link at once.
- Threads sleep on a 0.5 ms tick, so a relay's send never pays for waking a client.
- The shared canvas also tracks which offsets were written. Comparing alone would pass a client
  that skipped bytes, since the shared memory already holds them.

## What the profiles showed

A whole block on loopback costs the swarm 5.8 CPU-seconds: 1.6 in the kernel's copy and 0.75 in the
comparison. The relays' serving threads need about 6.

The surprise was idling. A client then sent 11 datagrams a second, and each exchange cost the swarm's
thread 23 to 37 µs: half in the kernel's send, which runs the relay's gate, and most of the rest in
cache misses. 14,350 idle clients kept 4 cores busy in the swarm and 1.7 in the relays.

| Tried for idling | Result | Kept |
|---|---|---|
| Huge pages for the heap | 36.7 to 32.3 µs on 16 threads, 24.1 to 23.5 on 3 | No: within the noise |
| A ready list beside the timer heap | 23.2 to 23.4 µs, and 29.0 to 27.2; the swarm's own share of samples fell by a tenth | Yes, barely |
| Polling covered relays less often (in the client) | At 143,500, everyone was admitted, where 28% had not been | Yes |

## Stalls

`herd-wan.toml` showed lags of 0.9 to 1.1 s while the threads were only three quarters busy. I
blamed those other programs. Logging each slow step showed otherwise: 200 page faults and
0.6 s of system time in one step. A late thread read its whole backlog before delivering any, ran
out of reserved memory, and then faulted huge pages in at 2 to 3 ms each, more slowly than the relays
sent.

| Version | Time-to-all, by block | Worst lag | Duplicate bytes |
|---|---|---|---|
| Read everything, then deliver | 3.07 to 3.74 s | 1,114 ms | 2.3% |
| Deliver while reading; timers run after 50 ms anyway | 3.04 to 4.69 s | 1,164 ms | 8.0% |
| Deliver while reading; timers wait for the backlog | 2.80 to 3.05 s | 199 ms | 1.0% |

The middle one failed because clients asked again for what was waiting in the sockets. The last run
also had a newer client and three blocks instead of five, so only the lag is clearly this change's.

## Threads

| Node threads | Loopback: announcement to last client | Loopback: pool delay | `herd-wan`: time-to-all |
|---|---|---|---|
| 16 | 825 to 1,025 ms | 202 to 215 ms | 2.80 to 3.05 s |
| 30 | 784 to 872 ms | 262 to 272 ms | 3.48 to 3.71 s |

Half of the cores stayed the default. With 16 threads on loopback the separate processes finish in
half the swarm's time, so there the swarm's reading is the limit, not the relays.

Pools first shared sockets with nodes, and their mean delay on loopback was 529 ms, against 303 ms
in a later run with threads of their own. A real pool does not wait for other clients' reads.

## Ten times the clients

`typical.toml` with 143,500 clients, no whole-block class and a block every 3 s broke P2 in all three
runs, which were void: the swarm lagged by 6 to 8 s with every core busy. In the same runs the
separate processes had each block within 1 s, so the relays kept up with what they were asked. The
profile is flat, at 0.6 to 0.9 million datagrams a second from the clients. This size needs the
swarm on more hosts, or fewer datagrams.

Delivering each train as it enters the link, instead of with its client's next turn, did not help
there. In `typical.toml` it gave 0.96 to 1.17 s against an earlier 0.84 to 1.06 s, on a busier
machine. It was dropped.

## Flood

One thread for each million packets a second fell short (61 to 100% of the rate) on the busy machine.
With twice the threads, against one relay with 42 clients: 3.0 M/s arrived for `hello`, `request` and
`garbage`, 2.96 M/s for `replay`, and 10.0 M/s for `mixed`. That is 0.9 to 1.3 µs a packet, mostly
the kernel's splitting of trains and the gate.
