# Between a pool and its node, nothing that waits may keep a block out

## Problem

Seven faults of 0.2.0 lost users blocks, or made won blocks look lost. They were found with real bcoin
and with stand-ins for pool software and for a node behind a web proxy. Most had one shape: a queue or
table that, once full or stuck, refused the newest thing. So every other queue between a pool and its
node was read for the same shape.

## Whose word makes `submitblock` a success

0.2.0 answered within 4 s, and `null` only if two relays had saved the block. With no relay in reach, a
block that the node had accepted was `"inconclusive"`. With a node that took 5 s, the `getblock` in the
same batch failed. Pool software books neither.

| Option | Result |
|---|---|
| Wait longer for both | In a hijack each answer takes the whole wait, while the pool mines on its old template. |
| Return the node's answer alone | The relays' copy can reach the node first, which then says `"duplicate"` of a new block. And a hung node hides a saved block. |
| Either's success, and the node's at once (chosen) | Passes both cases. `null` no longer proves two disks; the log, `status` and an alert say when a block is not saved. |

Only `null` counts as the node's acceptance. Bitcoin Core says `"duplicate"` of an invalid side block that
is sent twice. The old test for "it had the block" was a text that ends in `duplicate`, which
`bad-txns-duplicate` does too. That was harmless while it only chose a log line.

## A block that the node will not take

One block that a proxy refused as too large was retried for ever, and none after it was given.

| Option | Why not |
|---|---|
| Give up after three tries | A node that is down for a minute would lose every block of that minute. |
| Sort HTTP statuses into passing and final | A proxy may reset the connection, say 502 or hang. A tunnel to a dead node looks the same. |
| Ask the node something cheap, such as its height | A proxy may let only `submitblock` through. |
| Try the smallest later block (chosen) | If that gets an answer and the first still gets none, the fault is the block's. |

The chosen way can give a child before its parent, if the node comes back between the two calls. The
child then waits as an orphan. The first design parked an orphan until the bridge had given its parent.
That strands it when the parent comes from another peer, so orphans are retried with backoff.

## Found by reading

| Where | Fault | Now |
|---|---|---|
| Long polls | 128 abandoned ones refused every new template, and retries of one block could refuse the next block. | The oldest is ended. |
| A pool's block, with the node busy and no relay | It was sent once, and then lost. | It is retried. |
| A node that missed a block | Each later one was refused as an orphan, and dropped. | The parent is fetched. |
| `submitblock`'s second parameter | BIP 22's work id was dropped. | It is passed on. |
| A block beyond the roster's limit | The node never saw it. | It gets the node's answer. |
| A node without witnesses | It was asked for blocks in a way that it ignores. | It is asked for plain ones. |
| 64 leaked connections past the handshake | They kept a node out for 20 minutes. | One that is silent for 10 s makes way. |

## Compact blocks

bcoin hangs up when 16 compact blocks wait for their transactions, and the bridge sent one for each of
its newest 32. A limit on depth alone does not help in a burst, where each block is the tip when it is
asked for. So the tip alone is sent compact, and a ping behind each counts how many are unfinished.

## ZeroMQ subscribers

libzmq has no limit on connections, and 1,100 leaked ones took all 1,024 descriptors. Raising the limit
only moves the fault. An authentication handler sees only connections that finish the handshake. So the
socket's monitor counts them, and hangs up in the middle of the list. Ending the oldest would hit the
pool's real subscriber, and ending the newest would keep it out after a restart.

## A reload during the start

The handler for SIGHUP was set after the state had been read. The signal is now blocked from
`.preinit_array`, the first code of its own that a program runs. That cannot close the window. Sent at
once after `exec`, the signal ended even a static C program whose first line ignores it, in 18 of 20
tries; after 1 ms, in none. The bridge, whose loader has two dozen libraries to map, still died at 0 and
2 ms on a loaded machine, and not from 5 ms. For that window the unit has `RestartForceExitStatus=SIGHUP`.

## A private node's transactions

What a node announces was taken as public. A node whose only peer is the bridge announces its secrets
too, and the peer protocol does not say how many peers it has. Marking nothing public without
`--node-rpc` would have ended forecasts for such pools. So the bridge asks `getconnectioncount` where it
can, and otherwise relies on the relays, which need two pools' word.
