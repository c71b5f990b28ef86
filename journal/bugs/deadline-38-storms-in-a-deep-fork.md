# deadline-38: a serving port sent too much while a deep fork came through it

**Found by** `tessera-sim --pools`, seeds 28 and 771300042, and `--neighbours`, seed 72200997. A quicker way up packed the same datagrams into less time.

| Cause | Fix |
|---|---|
| Each read of a growing side branch began four times deeper than the last. | It goes on from where it was. |
| A new client fetched all the replaced blocks from before its start, since they were no longer settled. | It does not. |
| A waiter was passed up to four receipts, and a status for each way by which its offer came. | Two receipts, and one status. |
| A pool repeated each of 106 offers to every neighbour at once, and their answers overflowed its line. | Behind a run's first blocks, the less likely neighbours are asked less often. |
| Each description was a datagram. | They now share one. |

**Wrong guess.** That a server should not deny the blocks of a run that it is still fetching. Seed 28 failed with that too, and it was dropped once descriptions shared a datagram.

**Tests.** Those seeds.
