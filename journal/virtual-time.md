# Scenarios in virtual time

## The problem

The real lab's cores are full at 14,350 clients. A trial patch that took the last client from 1,228 ms to 409 in
the simulator showed no gain there. Runs with corrupt servers or bursts of blocks were void, and at 71,000 clients
the lab lagged by a minute. So it could not judge the cases that matter most.

## The options

| Option | What it would take |
|---|---|
| A. Slow the clocks of the real lab | Every process sees time go K times slower. |
| B. Shard the fault simulator | A probe played a scenario there in 12 minutes on one core, without floods, poison or the checker. |
| C. Run the lab's own swarm, attackers and timeline over a parallel simulation | A seam for their clock, threads and ports, and a model of a relay's machine. |

**B lost on reading.** The simulator has its own links, clients, rogues and observer. Every scenario key would have needed a
second meaning there, to be kept in step with the first. Its one stream of dice would have had to be split, which changes every recorded seed.

**A against C.** I chose C from the code, because of A's last three rows below. A's trial came afterwards, to check that choice:
[`slow_clocks.c`](virtual-time/slow_clocks.c), preloaded into the programs of 6f7cb8e. The scenario was `world-attack` with 449 clients, four blocks of
500 KB and only its hijack. The host had a load of 60 to 110 on 32 cores. C had its first guesses of the costs.

| | A, four times slower; two runs | C; on one thread and on two |
|---|---|---|
| Median client of each block, ms | 79, 199, 140, 165; 80, 182, 128, 166 | 81, 181, 115, 168; the same |
| Pool delay, ms | 152; 144 | 147; 147 |
| Time to all, ms | 1,559; 2,165 | 1,610; 1,610 |
| Wall time, s | 138; 138 | 24; 21 |
| Processor time, s | 73; 73 | 24; 22 |
| One seed gives one result | No | Yes, byte for byte |
| Processor time counts | At 1/K of its true size, so no thread's limit shows | As charged |
| Floods | None: the gate dates passes by the kernel's clock, so it had to be left out | Every datagram |

The two agree on the figures, which is some evidence for both. But A must be slowed for a run's busiest moment, and then is as slow in its idle
seconds. For `whole-network` that would be K = 10 or more over 80 s.

## The design

- **One seam.** `swarm::Venue` gives the clock, the workers and their ports. `Stage` gives the relays. `rehearse()` and all below it are the same code in both modes.
- **Windows.** Parts (a relay, a shard of clients, a thread of an attack) affect each other only by packets, and no packet is quicker than the scenario's
  shortest link, held between 0.25 and 1 ms. So all parts run one such window side by side.
- **The same run on any cores.** The parts depend on the scenario alone, and each sorts its packets by sender. Threads take whichever part is next, the slowest first.
  A port's number names its part, so opening one needs no shared table.
- **Costs are constants,** in `model/costs.h`. Timing the code as it runs would follow every change by itself, but the host's load would set the figures again.
  The price is that a change of speed shows only once the constant has been measured again.
- **A thread is a function that takes turns,** and is busy for what it was charged. The fast path's readers come from the daemon's own table.
- **The gate is the kernel's own source,** compiled natively. Without it a flood or a crowd would meet no budget, share or queue of its own. A flood is
  played datagram by datagram: a rate charged as a load would have been a second gate.
- **Relays keep real files,** without syncs. So lost and old disks, long chains, new keys and the last inspection are the real lab's code.

[The comparison with real time](virtual-against-real.md) has its own entry.

Each of the seven mutations that the real lab catches (P1 to P6, and P8) is caught in virtual time too, and their scenarios pass unchanged.

## What went wrong

| Guess | What showed | Now |
|---|---|---|
| Each relay can check its own signatures | 24% of a run with 1,800 clients, and relays seldom do it in the same window | A relay borrows a verdict from the others, and is charged all the same. |
| Asking who is not yet admitted costs nothing | About 17% of the processor time while 71,000 joined, all on one thread | A poll stops at the first shard with one. |
| Calm relays mean that the backlog has spread | The first block's median was 225 ms, against 140 to 170 for the others: clients were still fetching pages | The first block waits 5 s. |
| Four validation threads, always | `edges/replay.toml` broke P1, as it does on four real cores | A relay that has not announced yet has 32, as in the real lab. |

On a busy host a window waits for any thread that was preempted with a part in hand. At a load of 70 on 32 cores, and niced, six threads got 1.2 cores.
The figures do not change, but a large run should have its cores.

## The baseline: the protocol of 6f7cb8e

All times of blocks are virtual. Each row is one run of the file's own seed, with `tessera-lab run FILE --virtual`, on 32 idle cores of an AMD EPYC.
The commit was b97752ba: the product of 6f7cb8e with this lab. Its only other changes to the product are 5da4fe64, which saves memory, and the code that the lab now shares.
No run was void.

| Scenario | Time to all, ms | Reach | Mining power cut off | Pool delay, ms | Promises | Wall, s | Processor, s | Memory, GB |
|---|---|---|---|---|---|---|---|---|
| `world-attack` | 1,481 | 100% | 0 | 133 | Held | 78 | 801 | 7.9 |
| The same on CAIDA's graph of 2025-09-01, with real nodes' prefixes | 1,442 | 99.95% | 0 | 153 | Held | 65 | 889 | 8.0 |
| `whole-network` | 13,262 | 39.19% | 0.3% | 2,055 | **P2 and P7 broken** | 508 | 8,293 | 61.9 |
| `private-chain` | 5,458 | 99.99% | 0 | 887 | **P2 broken**, for one client in each of three blocks | 61 | 1,028 | 8.8 |
| `mass-return` | 306 | 70.73%, since the rest are away | 0 | 78 | Held | 52 | 688 | 7.3 |

| Scenario | Median / p99 / last client of each block, ms | Sends for each client and block | KB from relays; from neighbours |
|---|---|---|---|
| `world-attack` | 91/169/206, 130/611/1481, 145/618/1216, 125/573/1338, 161/632/1229, 124/600/1205, 181/639/1085, 122/588/1204 | 166 | 240; 101 |
| `whole-network` | 2710/4985/8281, 2910/5102/8405, 2942/4773/9964, 5079/7527/13044, 5158/7671/13262, 3005/4665/8181 | 356 | 291; 1,640 |
| `private-chain`, its four private blocks | 2144/3495/5458, 2436/3588/5049, 2080/3533/4838, 2036/3161/4703 | 200 | 248; 700 |

In `whole-network`, relay 0's busiest threads were the reader of hellos (27 s of the run's 57), the juniors' reader (16 s) and the slow loop (16 s).
These are sums, so they do not say whether a thread was full while a block went out.

## What is left

- The large runs keep 10 to 17 of 32 cores busy, waiting included. Planning, starting and judging take one thread, and a window lasts as long as its slowest part. Longer
  windows between parts that are far apart would help, but the shards mix clients from everywhere.
- `whole-network` takes 0.87 MB for each client, where the others take 0.5 with their relays. I did not find out what holds it. Packet pools never shrink,
  and a client that is sent a wrong byte gets a private copy of the block.
- A run with few clients and many blocks gains nothing from more cores: `edges/replay.toml` takes 68 s on 1.6.
