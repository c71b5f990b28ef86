# client-35: a pool with a hidden address is told `saved` of a block that no relay holds

**Found by** a model tester's suspicion about pruned ancestors, and then shown on real processes.

**How it showed.** Both relays had started from a snapshot 10 blocks deep, or had block 15 damaged and got no upload. `submitblock` of block 15
said `duplicate`, and the log said `saved`.

**Cause.** Such a pool takes a relay's answers to polls for receipts, and counted every block within 100 of that relay's tip as held.

**Fix.** A descendant stands for a block only if the block was itself announced as a tip or side block around the submission, or has come as a new block since.
Any other needs receipts. A lagging relay's tip stands for that relay alone: another model tester got the false `saved` back with one
that was cut off at block 15.

**A wrong guess.** The suspicion named a side branch's announcement, from which nothing was inferred.

**Cost.** While its public address is cut off, a pool that submits a block from below the relays' tips gets no success for it.

**Test.** `Cases.hidden_saved_below_snapshot`, also with `--damaged` and `--lagging`. Each failed before its fix.
So did `--damaged --tip --next`, in which a
child's announcement counted for a relay that was still asking for the body.

**The rotted tip.** If the public address was cut off, a tip that had rotted on both disks was still called saved. Only polls tell of it, and relays went on
announcing such a tip. To doubt every older tip was tried, and left a sound one unsaved.

A relay now keeps its tip in memory, and stores it again from there as soon as the damage is found. While the tip is damaged, as on a full disk, the relay is
silent. It lists no damaged side block. Silence alone would not do: a child is validated from memory, and its announcement would stand for the rotted parent.

`--damaged --tip --hijack` failed before this, also with `--full`. `Restart.ATipThatRotsIsMendedFromMemoryAndNotAnnouncedMeanwhile` tells it in the simulator.
