# Telling a pool where it stands, and what it gains

## Problem

A pool that had lost every relay and hung on one stranger's port was `fresh`, and its log had no new line
in 20 s. A `--serve` port behind a firewall gave no warning. A block 49 below the tip got the same answer
and log line as the new tip. A 668 KB block that came by forecast was missing from the byte counter.

## Route and troubles are not reasons

A reason explains why a client is not fresh, and there is one at a time. A detour, a dead address and a
dead node all happen while it is fresh, and together. Adding a state would have broken scripts that test
for `fresh`. So the route is an event of its own, and all else is one list of troubles, with one hook, one
metric and one rule for settling.

The route follows what the client already uses to decide when to ask its neighbours. That changes after a
poll and its repeat are lost, which is too eager to print. A change must therefore last 2 s, in both
directions, since one lucky poll during a hijack should not announce its end. In the simulator, a pool
with three relays and 30% loss each way kept `relay` for all of 120 s, and said `none` within 6 s of a cut.

The first `route` lines had no `hash`. That ended a script which took every line but `status` for one about a
block, as a healthy run of 0.2.0 allowed. They now carry the last tip's.

A wildcard address is never a trouble: many hosts lack IPv6. Nor is a bridge that has never had a node,
since `--rpc` alone is a proper use.

## The lead can seldom be measured

The aim was the bridge's lead over the node's other peers, for every block. But a node that takes a block
from the bridge announces it to its peers, who then do not announce it back. When they would have is not
observable.

| Option | Result |
|---|---|
| Count any announcement by the node | A node may announce a block that the bridge gave it by RPC. That would time its validation. |
| Count the node's answers to `getheaders` | They come when the bridge asks, up to 5 s late. They show that the node had it, and not when. |
| Hold some blocks back from the node, as a control | A true sample, paid for with the pool's work. |
| Count who was first, and time only another peer's copy (chosen) | Every block with evidence is counted. The leads are biased against the bridge, and the manual says so. |

A first version reported a lead of 3.2 s that did not exist. bcoin, catching up, took the tip first and then
456 older blocks, which pushed the tip out of the list of what it had been sent. Its later mention of the tip
passed for another peer's copy. Only blocks near the tip now enter that list.

## Bytes

Adding the forecast's bytes would have left out polls, headers and whatever comes next. The sockets count
instead. For that block the link carried 692 KB toward the bridge, and the two counters, which include what
it sent, rose by 710 KB.

## `submit` beside a running client

Reading the running client's `neighbours` file was the first plan. It lacks the named neighbours, and does
not say which ones answer. The status socket has both, and needs no second reader of the state's formats.
Tickets are not shared, since two processes would then speak in one session.
