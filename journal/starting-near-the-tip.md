# Starting near the tip

## Problem

A new client read every header, 336 a round trip, before it had a tip: 28 s on 30,000 blocks from 300 ms
away, and 19 s for 300 clients on 60,000. A million headers are 80 MB on the wire and 200 MB of tree. For
14,350 clients that is 1.1 TB, or two minutes of eight full ports, so no faster reading can meet 5 s.

## Options

| Option | Trusts | Why not |
|---|---|---|
| A recent snapshot in the roster | Whoever signs the roster | It ages: a week is 20,000 headers. It is kept as a place where reading may begin. |
| The anchor that most relays in reach state | A majority of those in reach | One honest relay must be enough. |
| The greatest claimed work | Every relay | One lie pins the tip. |
| Sampling, as in FlyClient | Nobody | Blocks hold no commitment to their ancestors. |
| Start at a claim, and check it downwards (release 0.2.0) | The claim, until the check ends | See below. |
| An anchor that over half of the roster has signed (built) | Those relays, for height and total work only | |

## Why the claims failed

Release 0.2.0 called a tip *provisional* until its claimed anchor was checked, and let rival claims contest it by
their recent work. One relay with one block on a made-up parent then gave new clients a height of 5,000,000. The tip
fell later, and ZeroMQ, hooks and the bridge had passed the block on with no mark. On a short chain the fake tip
held a client although two honest relays were in reach. Every client also read 86 MB behind a million blocks.

The wrong step was to reject majorities because one honest relay must be enough. That confuses who signs with who
delivers: signatures that the mesh has collected beforehand can come from anyone.

## Checkpoints

| Choice | Reason |
|---|---|
| Every 32nd block, 125 deep | Signing is free, and the headers above the checkpoint are a herd's whole cost: 9 to 12 datagrams. Every 200th would need up to 24. |
| A peer signs only by height, on its own chain, at that depth | A relay that could have any block signed would hand out the tip itself, or a side block, as a start. |
| Each relay collects for itself, and from all peers | No leader, and no agreement on who has signed. Spare signatures serve clients whose roster lacks a new key. |
| The headers follow the certificate unasked | One round trip, as before. |
| What is read stays in a tree of its own until it shows more work | A certificate of a dead branch, or an old one, then replaces nothing better. |
| With no certificate, a fork below the root is read upwards from a trusted block | Reading it downwards by hash joins the two chains only if the holder also has the client's branch. A relay that was cut off does not. |

An old certificate with an old tip is true, and would make a new client owe every block since. So what its first
tree made it owe was void if a better one came within 10 s. That skipped blocks, and now holds only before the first
block is delivered: see [deliveries](deliveries.md).

A client with a tip may now jump too, since the new root is true. Its old tip may have lost meanwhile, and the new
tree does not reach down to it. So it keeps the hashes of its old chain, reads older headers until one of them turns
up, and owes everything above. The same step opens a provisional state of 0.2.0: its hashes count, its heights do not.

## Replacing the tree

Linking older headers under the root would change an entry that other threads read. So the tree is
replaced, the old entries stay valid, and the listener hears `on_root`. The same step serves history below
the snapshot, a bridge's lagging node and a fork below the root. The price is one more call for programs
that walk parents, and the old tree's memory.

The state file changes over only with the new tree's first tip, by one rename, so a kill never leaves less
work. Its format is the first release's with two more kinds of record, so there is no migration.

## Figures

These are of release 0.2.0. In the lab, on a busy machine, one run each. All nodes start in the same instant,
up to 300 ms from the relays.

| Blocks | Clients | Last admitted | Tip: median, last |
|---|---|---|---|
| 100,000 | 1,435 | 1.7 s | 0.8 s (near) and 1.4 s (far), 2.7 s |
| 1,000,000 | 14,350 | 3.0 s | 3.0 s and 4.1 s, 4.87 s |

In the large run the lab's own clients ran up to 1.5 s late, and its whole process, with all clients and the
chain, took 5.2 GB. 300 real processes on 60,000 blocks, which took 19 s, had the tip within 0.1 s.

On idle machines, four seeds of `scenarios/scale/new-clients.toml` gave the last client its tip after 3.96,
4.42, 4.73 and 4.89 s. The lab's clients ran 1.1 to 1.3 s late in the last three, and that counts against them.

With checkpoints, on 100,000 blocks and a machine loaded to twice its cores, by turns with 0.2.0's design: 1,435 clients
took 0.9 MB each for each block where they had taken 2.7 MB, and the swarm 26 core-seconds for 54. The times there say
little. Of six runs, the two in which the swarm lagged under 0.7 s (300 clients) ended after 2.9 and 3.2 s, and the
other four after 5.0 to 7.0 s; the old design's three ended after 3.6, 4.0 and 5.6 s. One real client that reached one
relay, 300 ms away, had the tip of 3,000 blocks 1.7 s after its start.

## A client that runs for years

Its tree grew by 200 MB a year, as the first release promises that entries last. Dropping entries under
a live tree would break `parent` for other threads. So the tree is replaced each week by one that starts a
week back, and the old one goes to the listener as a shared pointer, behind every call that uses its
entries. Freeing it a week later needed no new call, but a blocked listener can be further behind than that.

`follow` and `bridge` do this. The library does not by default: a released program that keeps an entry
would read freed memory after three weeks, with no warning from the compiler.

The test for it found a fault. After a fork below the root, the client delivered the new tip and none of the
blocks that replaced those it had delivered. It now owes them from its root's height.
