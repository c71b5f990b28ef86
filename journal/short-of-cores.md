# When the lab is short of cores

## The problem

On a machine that other tenants starved, `world-herd` took 3.5 to 12 s where 6f7cb8e took 2.2 to 3.9, and `world-steady` took 2 to 19 s.
On a calm one, by turns and with seed 6201, the worst block took this many ms of real time:

| | 6f7cb8e | ad76650c | With the changes below, later and not by turns |
|---|---|---|---|
| `world-steady` | 662 | 772 | 761 (15 core-seconds stolen) |
| The same on 16 cores | 1,148 | 1,663 | 1,225 |
| `world-herd` | 2,008 | 1,941 | 1,892 (53 stolen) |
| Its KB from relays; its questions for stripes | 126 | 354; 7.5 | 219; 3.7 |
| The herd on 16 cores | | | 3,996, with every promise held |

## A model that repeats

Virtual time gives each client a processor, so it shows none of this. [A patch](short-of-cores-model.patch) lets 500 clients share one, at 10 µs a turn and a few for each
datagram, times a factor. At 1.5, a herd at an eighth of the size has the calm machine's symptoms. At 3 it has the starved one's. Seed 6201, three blocks, one run each:

| Who runs first on a thread that is behind | Worst at 1.5, ms | KB from relays | Worst at 3, ms | KB from relays | Questions for stripes |
|---|---|---|---|---|---|
| Nobody waits | 1,117 | 151 | | | 2 |
| The latest with a busy downlink (before) | 1,838 | 290 | 3,872 | 848 | 22 |
| The earliest | 1,616 | 277 | 3,474 | 821 | 21 |
| Those with a busy uplink, by 100 ms | 1,345 | 181 | 2,616 | 478 | 15 |
| Servers, by 150 ms | 1,325 | 176 | 2,551 | 468 | 13 |
| Servers, by 300 ms | | | 2,679 | 376 | 8 |
| The same, and a client's own lateness counts against no parent | | | 2,337 | 335 | 5 |

The last row was kept, with 250 ms. So most of the herd's collapse was the lab's. Its order suited pulling, and starved the servers whose timers drive lanes.
Their clients then asked the relays, whose bytes pass through the kernel. The rest was the client's: one that woke late took its parents for late.
The order made no clear difference to the attack in real time: 4.8, 4.9 and 4.9 s for the latest, the earliest and servers first.

## What a client costs

The profile is flat, and its top is functions that first touch a client's memory. Only the lab's own caches stood out. These changes were not timed apart.

| Cause | Change |
|---|---|
| Each thread searched all transactions for each new page, under a shared lock. | It begins near the last page's. Private copies fell from 36,661 to 4,703. |
| Each page was matched against a hundred others through one ever growing table: 5% of a virtual run. | A small table for each recent page |
| Each thread checked each recipe. | Once for all threads |
| Each client compared the shared body with itself. | It compares the pieces as they come, as before, and no more. |
| A front's senders woke on its own core. | They keep off it. This one was timed: 551 and 531 ms, one run each, which is within the noise. |

## Not kept

| Tried | Gain | Why not |
|---|---|---|
| [A third of the pages](short-of-cores-pages.patch) in a heavy flow, as in 6f7cb8e | Up to a fifth less processor time. An earlier form took 531 ms with seed 6201, against 761. | Seed 3 took 1,491 ms against 1,147, and 799 against 642 in virtual time. On 16 cores: 1,252 against 1,225. Real clients share no cores. |
| [A turn for pages alone](short-of-cores-turn.patch) | None was measured. | With it `ShapedClients.DoNotSlowTheirServer` failed. That test has no slack: with delays of 57 to 62 ms, two of six runs took up to 5.5 s of its 5. The cause was not found. |
| The swarm at a lower priority than the relays | The herd took 1,666 ms, with no run to compare. | `world-steady` took 672 ms against 531, and the attack 3,769 against 3,612. |

## What still feeds itself

A request for a page that is told to wait 1 s marks its port as strained, and the relay then makes no pages for a minute. Nodes with no mempool now ask for all of each block.
On a port or a processor that is too slow, that queue is over 1 s, which starts the minute again. It ends only when blocks come a minute apart.

`world-steady` at an eighth, with 28% of its ports' rate, in virtual time:

| | Worst block, ms | Cost elsewhere |
|---|---|---|
| As it is | 2,242 | |
| Pages never strain a port | 857 | `whole-network` at a twentieth takes 917 KB from relays for 331, and is no quicker. |
| Also, only real waits count, and not promised ones | 857 | |
| [Pages strain it at 2.5 s](short-of-cores-strain.patch) | 858 | 577 KB there. On a port that counts packets, at 70% load, reach falls from 97 to 90%. |
| Pages go on for nodes with no mempool | 1,302 | 849 KB there |

None was kept, since the loop costs time and the cure cost reach. A relay would have to tell a port that drops from one that only queues, before its first block.

## The attack on one machine, against 0.5.0

**The question:** with all 32 cores full, `world-attack` took 3.4 and 7.4 s in real time where 0.5.0 took 1.7 and 1.8, though it is quicker in virtual time. What takes the cores? It needs the full size on an otherwise idle machine, with a profile.

One rented machine of 32 cores could not answer it, since it lost a fifth of its time to other tenants. So the attack ran at a quarter of its size on nine cores of a busy machine, with seed 7401.

| One run each | 0.5.0 | bae8a2d9 |
|---|---|---|
| Virtual time: the worst block, ms | 1,551 | 664 |
| Its datagrams between neighbours, millions | 7.6 | 8.7 |
| Its user time on the host, s | 249 | 286 |
| Real time: the worst block, ms | 1,620 and 2,831 | 4,582, and a collapse beside a build |

No single function is at fault. Pages through neighbours, surveys and spare lanes add 14% to the datagrams, and about as much to the processor time. Both versions fill the cores from the hijack's start, so a seventh more work doubles the wait.
With less than that to spare, both collapse alike: in one turn of three runs beside other load, each took 29 s and sent 350 datagrams for each client and block, for 190.

Two costs stood out of the flat profile. Neither change was timed by itself, since the machine was too noisy.

| Cost | Share of the swarm | Change |
|---|---|---|
| Each client checked the signature of each page list and extent itself, which the swarm does once for all other statements. Virtual time charged nothing for them. | 3%; up to 6% when it lags | They go through the assembler, which shares them and charges for them. The excess left the profile. |
| `hears_at_most` read every neighbour twice at every turn. | 1.3% | It stops once it has heard enough. |

**What stands in the way:** a client that is late sends more, and nothing damps that. Real clients have a processor each, so this is mostly the lab's problem, but starved rented hosts show it too.
