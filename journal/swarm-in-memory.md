# Trains between clients pass in memory

## The problem

A herd through neighbours was limited by the lab's cores. Half of the swarm's time was in the kernel:
36% sending and 8% receiving. Most sends went from one client of the swarm to another, and there the
kernel checked nothing, since both ends are the lab's own sockets. The separate processes, which do
test real sockets, reach their links another way.

## The change

The sender's thread copies a train once, stamps it with the time at which it will leave the uplink, and
pushes it on a lock-free stack of the receiver's thread. That applies the same fate, delay, loss and
queue as before, and gives the memory back to the sender's pool. This also removes a timer at the
sender, whose lateness had been added to each hop. A hijack now judges a train when it is sent, as it
always did on the way to a relay, and not up to 100 ms later.

## Figures

`world-herd.toml` cut down to 810 clients, three relays and three blocks, with two threads for nodes and
two for pools. The machine had a load of 50 to 100 on 22 cores, and a run got two or three of them. So only
processor time is given, in µs for each client and block, with runs taken by turns.

| | Before | After |
|---|---|---|
| Three nodes in ten serve (five runs) | 4,350 to 5,330; median 5,060 | 3,940 to 4,480; median 4,050 |
| The same with empty blocks (two runs) | 2,700, 3,140 | 2,680, 2,850 |
| So the block itself | about 2,100 | about 1,300 |
| Nobody serves (two runs) | 3,980, 4,030 | 3,990, 4,230 |

| Also tried or weighed | Result | Kept |
|---|---|---|
| Prefetching the next client's object and packet | Its own share of samples rose by what delivery's fell: 0.9% | No |
| Dealing servers evenly over the threads | Nothing measurable with two threads. It is for 24, where chance gives one thread a tenth more. | Yes |
| Keeping the history in a deque during the run | Not measured. At 143,500 clients the vector reaches hundreds of MB, and grew on the thread that must submit blocks on time. | Yes |
| A longer tick, or sleeping until something is due | Not built; see below | No |
| Packet sockets with rings, for traffic with relays | Not built. The swarm's own part of that sending and receiving is about 18% of its time, and rings would save only some of it. | No |

## What is left

I had expected bytes to come next. Copying and comparing them is 8%. At this size the largest cost is
waking: about 30 µs for each 0.5 ms tick of each thread, in a virtual machine. For 40 threads that would be
two idle cores. But a busy thread does not sleep, so it costs a herd little, and a longer tick would add to
every measured hop.

With 4,000 clients on one thread and no neighbours, as a slice of `ten-times.toml`, 20% of the swarm's
samples were the relay's own receiving, its gate included, which the kernel runs on the sender's thread.
That size needs fewer datagrams from the clients, and not a cheaper swarm.

## Whose lag it is

A run is void if the swarm is 2 s late. That used to include the clients' own code, so a collapse could
void the run that showed it. Each thread now adds up the time inside calls to clients, less their sends,
and compares the wall clock with its processor time every 2 ms. All the time for which it did not run is
taken out of the clients' share, so a busy host cannot be blamed on the product. Reading the processor
time around each call would be exact, but is a system call. The relay's gate still counts as the lab's.

## At full size

A herd of 14,350 clients takes 21 s of the swarm's processor time. The rest of the 50 s between two blocks is polls and idle ticks.
The profile is flat: copying and comparing bytes is 11%, the kernel 14%, and no other function has over 4%.

| Change | Why | Gain |
|---|---|---|
| A train of the block's own bytes is compared once, and queued as headers and a reference | Its bytes left the cache while they waited | Not measured by itself |
| A heap of huge pages that is mapped whole and never shrinks | In the first herd the threads lagged while using a third of their cores. Growing a heap takes the lock that all page faults need. | The first block was 0.4 s slower than the others, and now is not. The worst went from 2.34 to 1.86 s, but the earlier run shared the machine. |
| A damaged sketch is matched by short ids computed eight at a time | That took 1.2 cores among mixed rogues | Not measured by itself |
| Threads share their checks of attestations | Every thread checked each one | Signatures take 0.2 cores under a hijack. They took 1.1, in a run that also had rogues' receipts to check. |
