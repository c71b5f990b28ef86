# bridge-24: with the peer port and `--node-rpc`, bcoin did not catch up after a long outage

Rank 2. **Found by** a model tester.

**How it showed.** The bridge had missed 250 blocks, and its tip came first. bcoin stayed at its old height, and asked for nothing.
In other runs it sent thousands of `getblocks`.

**Cause.** `submitblock` gave bcoin the tip as an orphan. The peer's copy was then a duplicate, so it never asked for the ancestors, and nothing was announced again.
And the answer to `getblocks` included the stop hash, which is that orphan, so bcoin asked anew.

**Fix.** A node that lags and asks for nothing is sent an `inv` of the tip every 5 s. A list of blocks ends before its stop.

**Tests.** `PeerTest.ANodeThatLagsAndAsksForNothingIsToldOfTheTipAgain`, `PeerTest.AListOfBlocksEndsBeforeItsStop`.
