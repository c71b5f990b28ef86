# Framing and sending blocks

**Problem.** A whole block for everyone is 330,000 trains of 54 datagrams, and each datagram must
carry its request's token. Is copying them into a train buffer too dear?

`build/bench/serving_bench --benchmark_repetitions=7 --benchmark_enable_random_interleaving=true`,
the sender's CPU time for one train over loopback. The machine was shared, and the spread of the
sending rows was 6 to 9%.

| Way | Median |
|---|---|
| Copy into a train buffer | 13.4 us |
| of which the copy | 2.0 us |
| Gather headers and pieces by iovec | 13.9 us |
| Frames made ahead, token patched in | 11.8 us |
| Frames made ahead, no token (the floor) | 11.6 us |

**Choice: copy.** Gathering is no faster. Frames made ahead save 12%, but only for requests of whole
aligned pieces, and need a copy of each block for each thread. Requests for missing transactions
would still need the packer, so there would be two paths. The copy is also what lets the cache do
without locks: the train is checked against an overwrite after it is packed and before it is sent.

`sendfile` would spare the kernel's copy too, but cannot put a token into each datagram, and without
one anybody could inject data. It was not tried.

**What a full-size run adds.** In a profile of `herd-wan.toml` with a poll a second from every
client, serving was 52% of the fast path's CPU, polls 34% and reading requests 14%. Small datagrams
cost about 7 us each, nearly all in the kernel. So readers now nap for up to 1 ms and take batches;
that change was not measured apart from the client's slower polling, which came at the same time.
The copy is dearer there than in the benchmark, 18% of serving, probably because the block is no
longer in the core's cache. Every way of framing must read it once.

**Threads.** All serving threads take turns from one set of lanes under one lock. Lanes for each
thread would need no lock, but neither priorities nor promised waits would hold across threads, and a
relay takes only some tens of thousands of requests a second.
