# operator-31: after a long cut, `report` and `block` left out many late deliveries

**Found by** a model tester, from holes in the page's chart.

**How it showed.** Four nodes were cut off for 52 blocks. Afterwards `report` had 124 late deliveries and not about 200, and for several blocks that those
nodes had waited minutes for, it said that all clients had them within 0.1 s.

**Cause.** A report lists 32 blocks, and a relay remembers which of a client's newest 32 it has counted. A client that caught up quickly could not list
the rest. One that got the tip first had all blocks over 32 below it taken for repeats.

**Fix.** A client's tip passes each height once, so that decides for a block that is too old to be remembered. If a report is full and its first block was late,
the unlisted blocks that the tip has passed count with that one. A block can still count twice, if it came out of order and over 32 below the newest.

**Test.** `Blocks.AfterALongCutEachMissedBlockIsLateOnce`.
