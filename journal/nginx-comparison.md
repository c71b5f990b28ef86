# The herd against nginx

## Problem

The goal was the whole-block herd in half of nginx's time. An early probe had nginx at 2.0 to 2.3 s.
A comparison is worth something only if the other side is tuned as well as ours.

## Tuning nginx

14,350 open connections that have carried one block, 1.5 MB each, every byte compared, loopback,
32 cores, three rounds:

| Workers + client threads | Other setting | Last client, ms |
|---|---|---|
| 8 + 8 | | 853, 755, 751 |
| 16 + 16 | | 552, 518, 528 |
| 32 + 32 | | 502, 489, 485 |
| 16 + 16 | 8 clients of a thread ask at once | 494, 507, 454 |
| 32 + 32 | 4 clients of a thread ask at once | 650, 759, 638 |
| 16 + 16 | 256 KB receive buffers | 795, 826, 891 |
| 16 + 32 | 2 MB receive buffers | 530, 673, 737 |

`scripts/bench` uses a worker and a thread for each core, with everyone asking at once. Taking turns
gained nothing clear, and a real herd cannot agree on turns. I did not find out why the early probe
was so much slower; it had 8 threads a side, which explains only a part.

## Result

Three runs of one turn each, five blocks a side, on a busy machine:

| Run | nginx, ms | Tessera, ms | Ratio of medians |
|---|---|---|---|
| 1 | 604 529 515 497 439 | 907 808 881 993 952 | 1.76 |
| 2 | 464 418 420 398 367 | 840 1008 768 974 906 | 2.17 |
| 3 | 836 686 408 378 383 | 852 720 791 839 736 | 1.94 |

Tessera takes twice nginx's time, not half. On loopback, `sendfile` lets each client copy straight
from one cached file, in large reads. Tessera copies each byte three times (packing, sending,
receiving) and handles 18 million datagrams singly: about 12 CPU-seconds a block, or 0.37 s of 32
cores. Its time also includes the wait for seven relays that are still validating at the first
announcement, the polls that go on meanwhile, and a swarm that reads on 16 threads.

When the same machine was idle, nginx gained more than Tessera did: medians of 295 and 812 ms, or
2.75 times. Half of that is further off still than the arithmetic below assumes.

## Why half is out of reach

Half of nginx's 0.45 s is 7.2 core-seconds on 32 cores. A profile of one block shows 21: 8.5 in the
serving threads, 10.5 in the swarm, and the rest in reading requests and in validation. The parts that no
design of ours avoids are already over the budget:

| For 330,000 trains | Core-seconds |
|---|---|
| Sending, at the 10.6 us of `sendfile` with no token ([serving](serving.md)) | 3.5 |
| The kernel's copy to the receiver | 2.8 |
| Comparing every byte | 1.0 |
| Seven more relays checking signatures, which nginx does not do | 2.6 |

I expected the gigabytes queued in the swarm's sockets to be the trouble, since they leave the cache. With
one serving thread a relay there is no backlog, and the CPU time was the same (46 s against 47), so they
are not. Mean time-to-all of four blocks, one run each, on a slightly busy machine:

| Swarm + serving threads | Priority | ms |
|---|---|---|
| 24 + 16 | equal | 1,027 |
| 24 + 16 | both below validation | 917 |
| 24 + 16 | serving below the swarm | 962 |
| 24 + 8 | equal | 1,160 |
| 32 + 32 | serving below the swarm | 929 |

On a real port none of this shows: two threads fill 10 Gbit/s, and `herd-wan` keeps all eight ports 99% busy.

## CPU time for each gigabyte

The aim was 1.5 times nginx's. `scripts/bench` now reports both. One turn at 2da7f73, on 32 idle cores: nginx's
workers 0.26 core-seconds, so an aim of 0.39, and the fast paths 0.84, or 3.2 times. It was not cut.

A profile of two relays and 3,000 clients, on a busy machine, divides the fast path's time:

| Part | Share | Core-seconds a gigabyte |
|---|---|---|
| The system call for each train, with the veth and the receiver's socket | 39% | 0.33 |
| Packing | 12% | 0.10 |
| Reading requests and telling of waits | 31% | 0.26 |
| Polls | 9% | 0.08 |
| Lanes, shares and the rest | 9% | 0.07 |

The first two alone exceed the aim. `serving_bench` shows how far they could fall; for 63,720 bytes, one run on
a busy machine: 13.7 us as now, 11.5 by iovec, 10.1 from frames made ahead, and 8.5 with no token at all.
`sendfile` over TCP took 13.6 us of the sender's time. So one hot send costs what nginx's does, and a token in each
datagram rules out sending from the page cache. What nginx does not pay for is the request: one for a
block, where a client here makes about twelve and is told of a wait for most. Frames made ahead and no
requests at all would still leave about 0.48. Larger requests where no port is full are the next thing to try.

### On idle cores

At db67d2c nginx took 0.25 core-seconds a gigabyte and the fast paths 0.84, or 3.4 times; the medians of the herd were 498 and 1,274 ms.
`perf record` of `herd-loopback.toml` at 8bc65a6, 110 GB, divides it by thread:

| Part | Core-seconds | For each gigabyte | Times nginx's whole |
|---|---|---|---|
| Serving threads, in the kernel | 52.2 | 0.47 | 1.9 |
| of which the copy into socket buffers | 25.7 | 0.23 | 0.9 |
| Serving threads, our code: packing and the lanes | 12.6 | 0.11 | 0.5 |
| Polls, mostly between the blocks | 19.2 | 0.17 | 0.7 |
| Reading requests and telling of waits | 9.1 | 0.08 | 0.3 |
| Admission | 6.5 | 0.06 | 0.2 |

So the send calls alone are over the aim of 1.5, with no packing, request or poll, and my guess about requests was wrong.
They cost twice what `serving_bench` shows, probably because a herd's socket buffers are never in the cache. nginx makes no such
copy, since `sendfile` hands the receiver the file's pages. Datagrams can do that only if they are alike for every client, which the
token rules out. `MSG_ZEROCOPY` would spare the copy on a network card, but loopback and veth copy on delivery, so it
could not be measured here and was not built.
