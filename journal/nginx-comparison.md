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

Three runs of one turn each, five blocks a side, on a machine with other work on it:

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
