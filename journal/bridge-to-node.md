# From the bridge to the node: compact blocks, `submitblock`, and true service bits

## Problem

The bridge only announced. With real bcoin and a second peer that announces a block first and never
sends it, the node still lacked the block 5 s after its bridge had it, and waits for its own timeout of
a minute or more. Nothing in the log said so.

## Options

| Option | Gets past a slow peer | Built |
|---|---|---|
| Send the whole block unasked | bcoin hangs up on it (`_addBlock` in its `pool.js`) | No |
| Compact blocks, high bandwidth | Only if the node asks. bcoin's default does not, and btcd has none. | Yes |
| `submitblock` | With every node. bcoin had the block 0.1 s after the bridge. | Yes |

## What each costs when no peer is slow

Milliseconds from the bridge's `tip` line to bcoin 1.0.2 calling `chain.add` with the whole block, and to
its `connect` event. Blocks of 1.45 MB and 3,900 new transactions; native secp256k1; loopback; one node,
with the four bridges taking turns, five blocks for each cell; median and range. The 32-core machine had
a load average above 100.

| Bridge | Node has the transactions: whole | connected | Node has none: whole | connected |
|---|---|---|---|---|
| 0.1.0 | 6 (5 to 15) | 1,599 (1,458 to 2,043) | 6 (5 to 8) | 1,719 (1,373 to 1,907) |
| Compact, when asked | 14 (8 to 55) | 1,250 (1,166 to 1,697) | 53 (43 to 69) | 1,488 (1,460 to 1,677) |
| Compact, unasked | 15 (4 to 18) | 1,338 (1,150 to 1,473) | 47 (32 to 61) | 1,588 (1,384 to 1,661) |
| Compact when asked, and `--node-rpc` | 92 (16 to 207) | 1,503 (1,412 to 1,752) | 274 (222 to 373) | 1,500 (1,416 to 1,865) |

The guess was that compact blocks would be quicker to the whole block. On loopback they are not: 1.45 MB
cross in 6 ms, and bcoin spends longer on the short ids. Validation takes 200 times that. With known
transactions the compact block was connected about 0.3 s sooner, probably because bcoin reuses the parsed
transactions of its mempool; the ranges overlap. With `--node-rpc` the single-threaded node parses the
block twice, which took back most of that gain. The call is still made at once: a delay would be paid in
just the case that the flag is for.

The bridge asks for whole blocks in the other direction. A node is near, and the table shows no gain.

## Noticing that a node lags

A pong after the block proves nothing if the node ignored the block, and a node does not announce a block
to the peer that gave it. So while a node has not shown the tip, the comparison of chains starts from the
tip's parent, once a second. A node that has the tip then lists it, at the cost of 81 bytes.

## Service bits

True bits alone would have cut bcoin and btcd off from every bridge whose relays prune: both drop an
outbound peer without `NODE_NETWORK`. Claiming the bit for every node that is near the tip would be false
to nodes that understand BIP 159. So the first answer is always true, and only software that has hung up on
it is given the bit, and only when it can need no dropped block.

## A mempool in portions

btcd adds `99 * items / 50000` to a peer's score for each `getdata`, in integers, and halves the score
each minute. Portions of 500 add nothing, however quickly they follow each other.

## Claims about other software

| Claim in docs/ | Checked against |
|---|---|
| Compact blocks, service bits, `submitblock`'s results | BIPs 152, 159 and 22; bcoin's source, and tests against it |
| `addnode`; `mempool` needs bloom filters; three high-bandwidth peers | The help text and `net_processing.cpp` of Bitcoin Core and its descendants |
| ZeroMQ's parts and byte order | Bitcoin Core's `doc/zmq.md` and `zmqpublishnotifier.cpp`. The document calls the hash little-endian; the code reverses it, and was followed. |
| ckpool's line feeds, 5 s wait, test calls, failover, and `duplicate` as success | Its README, `ckpool.c`, `bitcoin.c` and `generator.c`, in mirrors and forks |
| btcd's score and its demand for `NODE_NETWORK` | Its `server.go`, in forks |

One claim was wrong: that any pool software can take the bridge as one more node. ckpool uses one server
at a time, and only one that gives it a template. Of these programs only bcoin was run.
