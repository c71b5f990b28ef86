# Framing and sending blocks

The lanes and promised waits have since been replaced by [standing requests](standing-requests.md), and the fixed pace by [loss feedback](loss-feedback.md).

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

## Counting sends, not bytes

In a profile of `typical.toml`'s burst, a send cost about 20 us whether it held one datagram or 54:
route, queueing discipline and socket, all out of the cache. A relay's slow path spent 175 ms of its one
thread on the push wave, at three sends a node (notice, sketch, repair data), when the port needed 50.

A train's datagrams must have one size. So the notice is padded to that of a data datagram, as is the
end of each part, and all leave in one send. It costs about 2 KB a node. The wave's CPU time fell by
about a fifth (1.4 to 1.1 core-seconds a block over eight relays), less than the two thirds that the
count of sends had promised. Putting the short notice last needs no padding, but the client would have
to keep data whose token it does not know yet; that was not built. Padding uploads the same way was
tried and taken out: a thin uplink needs the room more than a pool needs the sends.

The same profile showed `__ip_select_ident`. Sockets now set the don't-fragment bit and ignore path MTU
messages, which also keeps a forged ICMP message from shrinking the MTU below a train's stride.

**A copy that was not one.** The top symbol in the swarm was a function that only copies. GCC 12 turns
`std::ranges::copy` from a span of const bytes into a loop over single bytes. Every received block and
every cache entry had gone through that.

**Pushes overran the port.** Pushes to pools, to nodes and over the mesh each had a pacer of their own,
and together sent faster than the port. The kernel's queue grew past the 25 ms that a client waits for an
answer, so clients asked again elsewhere. With pushes held to 7 ms ahead of the shared pacer,
`herd-wan` at an eighth of the size went from 2,298 timeouts to 664, and from a mean of 2,932 ms to 2,772
(one run each, five blocks).

**`sendfile`, tried at last.** Frames without a token in a memfd take 10.6 us a train, against 12.4 us for
the copy in the same run. A seventh of the sender's time does not pay for data that anyone can inject.
