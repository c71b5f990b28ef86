# client-113: blocks just above a snapshot never came through a neighbour

**Found by** a model tester.

**How it showed.** A client that was owed blocks from below the relays' snapshot at 800 got 865 to 1000, and never 801 to 864.

**Cause.** A neighbour's older headers were read only if they gained a whole reply, lest a liar have the tree rebuilt for each header.

**Fix.** Each neighbour may make one shorter step.

**Tests.** `Cases.neighbour_omits_blocks_above_snapshot`.
