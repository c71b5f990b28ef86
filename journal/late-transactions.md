# Late transactions, small ports and the last follower

## Method and roofline

`world-steady` took 938 ms at full size, and `world-mixed` 442 ms (seed 3). Forecasts still delayed pools on a small port.

A throwaway program ran the lab's plans on the simulator's clock, at a tenth of the size, and printed the datagrams of each
block's slowest client. Figures marked "simulated" are its, and leave out the CPU.

Light needs 133 to 156 ms to the farthest client. With steady transactions the last second's are on no page, so every node
must ask once, and at 0.5% loss one in eight asks twice. The farthest are 115 ms from a relay. With 40 ms for the relays
that makes about 420 ms, so the aim of 0.4 s needs a push that leaves nothing to ask for.

## Steady transactions

| Cause, as traced | Mend | Gain |
|---|---|---|
| A far relay lacked transactions that the first had only just got, and asked for them | They cross the mesh with the block | Simulated: the last relay 59 ms behind light at worst, for 305. Full size: `mesh_ms` 184 for 344 |
| A node whose poll showed the block went on waiting after a notice with no data | That notice ends the wait | 223 ms for the traced node |
| A block with no recipe was pushed with 64 KB of "news" that was only late, and the wave ran out of budget | A following mempool gets only the sketch | In its test, under 20 KB for 67. These first three together, simulated: 696 ms for 835 |
| Nodes near Sao Paulo followed Frankfurt, 45 ms farther, because they had once heard of its long wave | Only the closest relays' waves widen the span | Simulated, with the pools' rules below: 620 ms for 696 |
| Both sides of a race fetched the same gaps through one queue | The second waits while the first is queued, and follows its recipe again | In its test, under 563 KB for 759. Simulated, with the next two: 549 ms for 620. None that showed at full size |
| A block behind a race cancelled its parent's recipes, because only the last wave was looked at | Any queued recipe is kept | In its test, under 200 KB for 1,139 |
| A list said that the pages were used up before the client knew of the block that had used them | Only a block or a plain notice lowers what is expected | Simulated, seed 4, with the last: 712 ms for 1,003 |

At full size a race keeps all 32 cores busy, and the swarm runs up to 0.3 s late. Its profile is flat: no function of ours
has over 1.1%. Seed 3, which has four races, took 875 ms after the first three mends, and 936 after the next two.

## Pools on a small port

| Cause | Mend |
|---|---|
| A pool's pages queued behind the nodes' for 0.5 s a round trip, so the block found it without them | Pools' pages have a place of their own |
| A recipe that a pool's pages only half filled left out the news and the repair data of an ordinary push | A pool gets a whole recipe, or the ordinary push |
| A wave of recipes left 4% of the port, and the rest of a begun page took that first. A pool's request waited 330 ms | The wave leaves 400 Mbit/s, or 15% if that is less. A begun page keeps its low place |
| Followers that were behind went on fetching mined pages | They are told when pages retire |

They were not timed apart. Simulated, `world-typical` with 720 clients; pool delay, and in brackets the last pool:

| | No forecasts | Before | After |
|---|---|---|---|
| Ports of 150 Mbit/s, mean of 6 blocks | 175 (417) ms | 173 (399) | 129 (273) |
| Its first block | 175 (417) | 272 (374) | 180 (273) |
| Blocks of 3.9 MB, the first | 143 (318) | 231 (338) | 139 (257) |

The last node of the first block is still later with forecasts on a port that they overload: 3,360 ms for 3,003 at
100 Mbit/s, where the mesh's transactions overflowed the port. Later blocks there are 86 to 313 ms sooner.

## Mixed fees

At full size 99% of each class have a block in about 300 ms, and a few clients decide the worst. One that was traced in the simulator
had changed its relay 230 ms before the block. A burst of pages had delayed one poll by 27 ms, which tipped a near tie. It
then fetched all 1.5 MB. A settled follower now changes only for a gain that has lasted 10 s, or when its relay fails.

## At full size

On 32 cores, with the swarm on the same host. Every promise held, and reach was 100%. The swarm ran up to 0.3 s late.

| Scenario | Seeds | Worst block, ms | KB a client | Pools behind light, ms |
|---|---|---|---|---|
| `world-steady`, before the rule of 10 s | 2701 to 2703 | 622, 763, 633 | 240, 226, 269 | 44, 57, 58 |
| `world-mixed`, the same build | 2701 to 2703 | 480, 699, 607 | 348, 347, 346 | 33, 39, 54 |
| `world-mixed`, with that rule | 2704 to 2706 | 444, 432, 905 | 345, 347, 350 | 29, 37, 41 |

**`world-mixed` misses its 0.4 s.** With seeds 2704 and 2705, four deliveries of 229,600 took over 350 ms. With 2706 the first
two blocks were slow for everyone, and the first relay needed 61 ms to validate one. That looks like a busy host, but its
later blocks took up to 704 ms too, and those were not traced. The seeds differ, so the rule's gain is not measured.

## Not kept, or not built

- **20 ms of the port for the latest transactions**, with which the figures above were measured. On an entry relay whose port is a
  tenth of what it believes, that broke P1 by 0.1 s. It is 5 ms now, which at 10 Gbit/s still covers 2 s of a steady flow.
- **The span by the closest relay alone.** A node then had to visit each of two equally near relays, and one did so 150 ms before a block.
- **Always holding the second side of a race.** By the traces it costs a far node a round trip, and saves it 80 ms of its link.
- **Using a page that is nearly whole.** A node without a mempool can have 99% of one, and fetches it all again with the block.
- **No sketch for a page that repeats nothing.** It would save such a node one round trip of three, and needs a flag in the list.
