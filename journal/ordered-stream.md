# The chain in order

## The problem

`follow` tells of tips and blocks as they come. A model tester saw a reorganisation with no word of what was undone, and after a restart the heights 25, 22, 23, 24.
Each exchange or explorer had to rebuild the order.

## Where the order comes from

The client's record of deliveries already knows the highest block up to which all is delivered or given up. The listener now hears when that moves, and
`ConnectedChain` turns two such points into steps. Ordering `on_block` events in the printer would have been a second copy of the rules on gaps and
verdicts, and would stall after a restart on blocks that an earlier run had delivered out of order. It was not built.

## Kills

No program can write a line and note that in one step.

| Option | After a kill between the two |
|---|---|
| Print, then save the position | The reader has a block that the next run does not know of. If it is replaced meanwhile, it is never disconnected. |
| Save the position, then print | A line is lost. |
| Save the lines too, print, and note each without a sync (chosen) | One line comes again, with the same `seq`. |

Saving takes two syncs and up to 280 KB, so in a catch-up it waits three times as long as the last save took. The newest block never waits.
In real time on a loaded machine, with one kill on the way, 2,994 empty blocks took 0.8 s and 99,994 took 4.6 s
(`LENGTH=100000 tests/cases/ordered_from_far_back.py --control`).

A service restarts with the same flags, so the `--from` that a stream began with resumes it, and only another starts it anew.
