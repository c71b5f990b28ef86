# The node bridge stores no blocks

## Problem

A node that is far behind asks its bridge for old blocks, and the client delivered each block only once.

| Option | Cost |
|---|---|
| Keep every block on disk | 4.3 GB a day beside a node that keeps them too, and still nothing from before the first start |
| Restart the client from the node's fork point | Fetches at the link's speed, not the node's, so it needs the same disk |
| Fetch on demand, 32 blocks ahead of the node | One more call in the client, `fetch` |

Only the third was built. A scripted node that keeps 16 requests open and compares every byte took 3,000
tiny blocks in 0.9, 1.1 and 1.4 s, and 100 of 1.5 MB in 1.4, 1.1 and 1.1 s (two relays on loopback, a
32-core machine with a load average near 50). The bridge's memory peaked at 74 MB. For the same reason
a restarted bridge does not fetch what it missed.

## The other direction

A bridge that has just started thinks that the relays are at the genesis, and would submit the node's
whole chain. So it compares chains only once its tip has reached some relay's. That rule alone would
silence a pool that hears nothing, the very case that the product is for. Out of step, the bridge
therefore still submits each newly announced block, and does not make it wait for the one before.

The first version started over from the relays' tip after any timeout. Relays do not judge a deep fork
until it overtakes, so with 512 blocks under way at most, a longer fork would have been offered in part
for ever. Now a timeout ends the list only for a block that has more work than the tip. A 700-block fork
between two bcoin nodes then reached the relays in about 70 s. That trial also found a fault in the
client: it forgot the blocks of a branch more than 200 below its old tip as soon as it had them, and
fetched them again without end.

## What bcoin taught

- It checks no witness in a block dated before April 2012: it fails an assertion instead. The miner's
  default dates follow regtest's genesis of 2011, so the tests set a later one.
- With `NODE_BACKEND=js` it needs no native module, so installing it compiles nothing.
- Listening for peers makes it look up its public address, so the tests only let it connect out, and
  `--connect` is tested against a scripted node.
- A first test expected a 60 kB block to arrive as a sketch just after the mempool had its first
  transactions. It came whole: a client without transactions subscribes to whole small blocks, and
  changes its subscription only with a later poll. The test now fills the mempool earlier.
