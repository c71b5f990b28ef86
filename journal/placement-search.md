# Scoring placements against every attacker

**Problem.** A both-ways score needs one hijack for each (relay, attacker) and each (client AS,
attacker): 91 million on the 2025 graph, at milliseconds each. The search then has to compare
hundreds of thousands of meshes, in under 30 s and 4 GB. The best known clique keeps 82.70%, so a
noisy estimate can pick a mesh that misses that.

**Two engines.** `Forwarding` runs one attack of any kind, with filters, and gives paths. The usual
way to report ties is a mask of outcomes carried along each route. That breaks with origin validation: a
validating AS behind a tied neighbour has a route under one tie-break and not under the other. So it
runs twice, once for each winner, and a tie is where the two differ.

Real routers found what the naive model could not, because it shared the mistake. In one run, BIRD
leaked the other of two equally good paths. The ASes on a leaked path reject it, so the choice
decides who is captured, and the simulator had called those outcomes certain. It now tries every
equally good path and reports the difference as a tie. A leak that starts before routes settle can
also lock in a worse path, so the model, and the test, start it afterwards.

`Sweep` does only same-prefix hijacks. The best customer or peer route to either of two origins is
the better of the best to each, so only the pass from providers to customers depends on the pair.
It runs on the viewers' upstream alone, with one byte for each of 64 attackers.

| Inner loop | CPU for `score` (two passes over 78,635 attackers) |
|---|---|
| Plain loops over 64 bytes, left to GCC 12 at `-O3` | 87 s |
| Explicit 16-byte vectors | 21 s |

The profile had 86% of the time in that loop. The two rows are for different placements of 8 relays.

**The sample.** The obvious table, 4,096 attackers for every client AS, is 1.2 MB a candidate and
spends as much on an AS with one node as on the one with 1,146. It was not built. Each client gets
64-attacker words in proportion to its weight instead, and clients take different attackers: 0.5 MB
a candidate, in which the largest client meets every attacker. The best 24 meshes are then scored
exactly, together.

**The objective** is the mean of the one-way and both-ways scores. It gave 97.679% and 82.703% for
seeds 1, 2 and 3, equal to the best known clique. No other weighting was tried.

**Effort.** The first version made 512 starts and took 16.0 s on 16 cores, with the slow loop. With
a lower connectivity nearly every candidate can join every mesh, so a start costs far more, and the
limit is now on meshes weighed. The default takes 7.5 to 8.1 s and 380 MB; `-k 1` takes 11 s and
1.0 GB.

**Found on the way.** A full mesh costs five points both ways (87.9% at `-k 1`, 84.0% at `-k 5`).
The best full mesh found of 16 scores below that of 8 (79.7%): few ASes are in a clique that large.

**Input.** Feeding the reader spreadsheet variants of a client list found one silent misread. A row
starting with `#DIV/0!` was skipped as a comment. A comment now needs a space after the `#`.
