# The gate

**Problem.** A check in user space comes too late: the flood has already filled the socket's queue.
In a probe it lost 45% of admitted requests at 2.5 million packets a second.

## Two programs

A socket filter can drop but cannot choose a queue. A reuseport program chooses, but from veth or
loopback it sees a GSO train once, before it is cut up. So the steering program only reads what a
datagram claims, and looks at shares without charging them; the filter does everything that must be
true of each datagram. The filter does not know its own socket. It charges the budget of the queue
that the datagram deserves, so one program serves all ten.

XDP was no faster in the probe, needs a device and more privileges, and cannot sort into sockets.

## One block of memory

All state is one global struct that the supervisor maps. There are no BPF maps to declare, no BTF
for C++ types, and no system call after privileges are gone. The key table and the shares are the
same code as in user space. Two things had to be found out: libbpf 1.1 crashed on the sections that
clang makes for inline functions which it does not inline, hence the inlining threshold; and without
BTF it does not make `.bss` mappable, hence the flag set by hand. The three programs load in 0.13 s.

## Shares

A count-min sketch was the first design, and was dropped on arithmetic. With both of a key's cells
in one cache line and 15,000 heavy senders, about 1.4% of honest tickets would look over their
share; with separate lines, 0.3%. Each would be served last. A set-associative table with whole
tags costs the same one cache miss, and when full it forgets the lightest sender instead.

## Cost

Under a mixed flood on a busy machine a datagram cost its sender's CPU about 0.8 us, the whole way
from the generator to the drop. In the profile the gate's program and its helpers were about 15% of
that; most of the rest is the kernel cutting trains into datagrams and freeing them.

Hellos cannot be told from a flood, so they get a budget. A newcomer sends 200 in 10 s, and nine in
ten get in if 1.15% pass, which is 35,000 a second out of 3 million. The budget is 100,000, and in
`newcomers.toml` the last of 280 got in after 2.5 s.

## Debian 12's own kernel

The gate was first tried on Linux 6.1 late, in QEMU with an initramfs that held `gate_tests`. The
worry was the verifier, which accepted it. Attaching failed instead, with ENOMEM: a filter's size
counts against the socket's `optmem_max`, which is 20 KB there, and the client filter has 37 KB. A
relay could not have started on the system that it is packaged for. Raising the limit would need a
setting on every host, and halving the program would leave no room. So the attached programs are
now a tail call each. All 13 tests then passed on 6.1.0-61. The jump is about 1% of a flood's profile.

A cheaper generator was looked for and not found: its own code is under 1% of that profile, and
most of the rest is the kernel cutting trains up.

## Separate packets, and XDP

Trains of 64 spared the relay the IP layer, so the 0.8 us above was too good. `bench/flood/cost` sends 3
million separate packets a second, each from another source, and charges the relay with the machine's soft
interrupts and the fast path's time. On 32 idle cores, at 2da7f73, two turns:

| Gate | Arrived, a second | Core-seconds for each million: kernel | Fast path | Promises |
|---|---|---|---|---|
| Socket filter | 2.93 and 2.90 million | 2.10, 2.10 | 0.23, 0.25 | held |
| XDP before it | 0.65 and 0.67 million | 2.49, 2.29 | 1.27, 1.25 | broken or void |

So such a flood takes seven cores. At full size (`single-packets.toml`) the generator, the clients and
eight relays share the cores, and only 2.3 million arrived, which makes the run void; the worst block took
4.2 s. With XDP 0.48 million arrived, and the nodes with only that relay never got a block. `typical` took
647 to 707 ms without it and 710 to 777 ms with it.

XDP was expected to win. A veth has no frames: with XDP it takes a finished socket buffer through a ring of
256, copies it to make headroom, and cuts every train up at the sender. The likely cause of the loss is that
ring, which drops honest packets with the rest; that was not profiled. So these figures say nothing of a
network card, where XDP should be far cheaper. None was at hand, so the default is what was measured to work.

XDP cannot choose a socket, and does not see loopback, other interfaces or fragments. So it is the same code
with nothing charged or recorded, in front of the socket filter and not in its place.

At 5a824db the generator had 27 threads in place of 18, and `single-packets-pair.toml` left it the cores: two relays, each with the
load of one in eight. 2.99 million packets a second arrived, and the worst block took 3.3 s. With all eight relays only 2.1
million arrived (db67d2c, 18 threads). The gate's programs have not changed since the table above, so the socket filter stays the default.
