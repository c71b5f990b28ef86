# hidden-10: blocks that were out exposed the hidden address, and one that was lost never left

Rank 2. **Found by** a model tester (the backlog), and by a model's reading of `Handover`. Each was reproduced in the simulator.

| How it showed | Cause | Fix | Test (`Hidden*.`) |
|---|---|---|---|
| In a hijack, the hidden line came back, and 200 blocks that the relays had left by it. | Only a tip's last 100 ancestors counted as out, and only on a direct path. | Any ancestor of an announced tip or side block is out. | `NorDoesABacklog…` |
| The same with five blocks, through a neighbour. | An attestation gives a way before any announcement has come. | A client that is not level with its relays first gets 3 s, or 7 s once one has announced the block. | `NorDoesOneThatIsOutWhen…` |
| After a restart, a race's loser that the relays held left by it. | An announcement counted for 7 s, though the relay still stood by it. | Each relay's last counts while it answers polls. | `NorDoesALoser…` |
| A block had come to the hidden address, its only relay died, and the pool restarted. Submitted again, it never left. | A block that had come was out for good, and after a restart no client has it to offer. | It is out no more once all relays in reach have had less work for 7 s. | `ABlockThatCameThereLeaves…` |
| A long branch exposed the second hidden address, while the first was delivering it. | The next address had its turn after 3 s in any case. | A block waits while its ancestors get on by the ways that it has. | `NorDoesADeepFork…` |

All five tests failed before.

**Cost.** A block that waits for a hidden line to come back may leave 3 s later.
