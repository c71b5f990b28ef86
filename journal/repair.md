# Repair data, or asking again

Repair data now goes only with pushes: asking for it, and asking twice for a small rest, have been replaced by [standing requests](standing-requests.md).

## The problem

A whole block is about 1,270 datagrams. On a mesh link that loses 0.2%, nine copies in ten arrive incomplete, and asking again costs a round trip of up to 200 ms. Repair data saves that trip, but costs bytes and decoding whether or not it was needed.

## The designs

**Repair data** goes with pushes to clients, from a pool to its relays, over the mesh, and with a far client's last request. A pool also gets *gap repair*: enough to restore the transactions that it usually lacks.

**Asking again** (commit `a98ba91`) has none of these, and relays encode nothing for the cache. It still asks for a small lost rest twice. Only a blind upload keeps repair data, since nobody can ask; no run used one.

## Method

Both were built on `bb34c63`; the named commit is the same change carried over to later code. `tessera-lab run` had an idle 32-core EPYC to itself, with 14,350 clients and eight relays. `typical` was cut to six blocks 2.6 s apart, and `herd-wan` to three blocks 5 s apart. Figures are for seeds 11, 12 and 13. Every run held every promise.

Clients and relays share the cores, and the swarm was up to 270 ms late at its worst, which adds to the times. The worst block is one client's bad luck: on `typical`, differences under 150 ms are noise.

## Measurements

| | Repair data | Asking again |
|---|---|---|
| `typical`, worst block, ms | 740, 852, 927 | 789, 837, 797 |
| pool delay, ms (see below) | 127, 115, 125 | 77, 77, 92 |
| mesh, ms | 70, 82, 96 | 84, 107, 88 |
| KB per client | 245, 247, 247 | 234, 235, 235 |
| `herd-wan`, worst block, ms | 3,328, 3,139, 3,153 | 3,333, 2,911, 2,954 |
| pool delay, ms | 396, 382, 466 | 415, 414, 505 |
| mesh, ms | 319, 299, 331 | 410, 429, 521 |
| KB per client | 1,646, 1,619, 1,623 | 1,613, 1,592, 1,594 |

For whole blocks, repair data takes 90–190 ms off the mesh and 20–40 ms off pool delay, on every seed. It does nothing for the worst block: where ports are the limit, asking again was 200 ms sooner on two seeds of three. It adds 2–5% to the bytes.

## A win that did not repeat

Asking again seemed to cut `typical`'s pool delay by a third. With repair data, each run's first block was nearly as quick (77, 79 and 90 ms), and only that block has no gap repair. Removing gap repair alone then gave 80, 76 and 88 ms (worst blocks 746, 754 and 696 ms), and it was about to be dropped.

But in those runs 90 pools shared each of the swarm's threads, and took turns at a decoding that costs each about 1 ms. Real pools do not. Since `551b0e2` a thread has 24. On that code, with 350 pools and 100 nodes, the two ran side by side on a busy machine:

| | With gap repair | Without |
|---|---|---|
| Pool delay, ms | 95, 118, 96 | 105, 131, 126 |
| KB per client | 391, 393, 401 | 150, 153, 152 |

The order reversed on every seed, so the first table's pool delay for `typical` is inflated by the lab. This check is noisy, and has no herd. It was not repeated at full size.

## The choice

Repair data stays. The mesh and the pools are where a round trip costs miners money, and it saves one there.

Two uses have weak support. Gap repair more than doubles a pool's bytes for a gain seen only in the small check. Repair with a far client's last request has never been measured alone: it came in one change with early service and longer pushes, which together took `typical`'s worst block from 703 to 609 ms (one run each at an eighth of the size: 1,795 clients, 1,250 Mbit/s ports, one 8-core machine). The full-size runs show no gain in the worst block.
