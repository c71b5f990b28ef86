# A relay with a long backlog

## The problem

A relay was live 3 s after its start, and P4 tells it to resync before it advertises. No relay can do both for every
backlog: on four cores, 23 full blocks took 5.4 s. The rule is now 3 s, plus 0.25 s for each 1.5 MB or 400 blocks.

## The rule's open points

| Question | Chosen | Why |
|---|---|---|
| Bytes or blocks? | Each block counts by whichever gives more | The larger of the two totals grants a mixed chain less than its parts, and their sum grants a block twice. |
| Lacking when? | When it can first reach its peers | Counting what is mined meanwhile lets a slow relay extend its own deadline. |
| What is long? | More than 2 s | P1's own 2 s cover less. No seed has that much, so every seed is judged as before. |
| Scenarios that passed? | `long_backlogs = false` in each that stops a relay | `replay.toml` has 50 full blocks and passes on 32 cores, while 23 fail on four. No threshold separates those. |

The lab had no check that a live relay advertises, so being overdue is a rule of its own. It fired on a real relay that
was starved of CPU. The first long run also broke P5 20,000 times: a history named only the last 30,000 blocks from
before the run, and an emptied relay holds them all anew. It now names all if a disk is emptied.

## Meeting it with empty blocks

The rule asks for 1,600 a second. A real relay 200 ms from its peers, on a loaded machine, replayed 2,460 in its first 7.9 s.
There were two ceilings: a sync for each block, and 341 blocks ahead for each round trip. In the simulator, for 28,573
blocks at 200 ms, which are granted 20.9 s:

| Link; a job on the disk | Before | After |
|---|---|---|
| 20 Mbit/s; up to 0.2 ms, so that only the window binds | 20.7 s | 6.5 s |
| 1 Gbit/s; up to 3 ms, so that the sync binds | 44.9 s | 6.2 s |
| The same with 1% loss | 48.4 s | 13.4 s |

The two changes were not run apart; the first two rows each isolate one ceiling. The simulator charges a run as one job,
so the [real figures](figures-0.4.0.md#long-chains) matter more.

**One sync for a run.** Two designs were weighed.

- Hold each block at once and sync later. Other threads would serve, prune and move the coin database on blocks that a
  failed sync must then take back, and a torn write could leave a gap that reads as damage.
- Validate the run on top of its first parent, with the earlier blocks' coin layers in front, and write it as one group of
  the log. Nothing is held until the sync, so a failure changes nothing, and the log's rule for torn writes stands. This is built.

A run stops short of any block that is not plainly valid, and the ordinary path then gives the verdict. The newest 112
blocks go one by one: a tip never waits for another block, and pruning takes one step for each call.

**The window.** 2,048 blocks ahead would have made the quarantine's pass over all items, for each block accepted, six
times dearer. It now keeps children by parent and ready blocks in order, and looks at a block when it or its parent
changes. A test allows ten looks for each block of 10,000.

## Full blocks

Nothing changed. A block cost 0.54 s of CPU on the loaded machine, which on four cores is about half of its 0.25 s. With
three relays and the lab on the same four cores it took 0.22 s.

## Still missed

Empty blocks fill 18 to 36% of a thin link, where the target is half. At 20 Mbit/s, 71,210 blocks took 15.6, 25.6 and 28.0 s
with three seeds, against 47.5 s granted. The spread is not explained.
