# Tickets without addresses, and no ring between the two paths

## Problem

Three things had to hold at once under a flood: a reader of a client's packets cannot act as that
client; the relay keeps nothing per client; and no admitted client ever goes back to the hello queue,
whatever happens to its NAT port or to the relay.

## Options

**Tickets bound to address, port and epoch, with a global tick in each request.** This was the
starting design. Writing out the message list showed three costs before any of it was built:

- A changed port needs a message of its own that proves the new port with the old ticket.
- A global tick can be learned with any ticket. Someone who once held an address could keep sending
  valid requests in its name, and so reflect blocks at its next owner. Tickets therefore had to
  expire, and expiry needs a clock that survives restarts, emptied disks and clock steps.
- A client with two local addresses needs two tickets for each relay.

**A ticket as identity only, and a pass as proof of address (chosen).** The pass is the cookie
function again, over address, port, ticket id and a tick of the monotonic clock. An authentic poll
with a bad pass gets a new pass in a reply no larger than itself. That one rule covers a new port, a
restarted relay, a long outage and a second address. Nothing expires, so no wall clock is involved.
The cost is one more SipHash a packet in the gate.

Pools and relays need no ticket at all: their secret is the X25519 product of two roster keys, which
the keyring holds in a table. A pool thus never meets the hello budget, can submit with no round trip,
and is revoked by a reload.

## The ring

The starting design had the fast path copy offers and uploads into a shared ring for the slow path.
But the gate already sorts packets into socket queues, and one more queue that the slow path reads
is a ring that the kernel maintains. It removed the ring's code, a copy and a wake-up for each of a
block's 1,300 upload datagrams, and the dependence of intake on a live fast path. Old blocks are
served by the slow path for the same reason, so they cannot touch the cache. Neither alternative was
built, so there is no timing of one against the other.

## What went wrong

Each direction between two relays has a session of its own. The token of pushed data was derived from
"the session", and the two ends took different ones. Every mesh push was dropped and then pulled, and
no promise noticed. It showed as a timing: with one-way delays of 31 to 43 ms, peers had a whole block
142 to 168 ms after the first relay. With the fix, the last of eight relays has it 93 to 114 ms after
the first, where it had been 290 to 540 ms. `Economy.ABlockCrossesEveryHopUnasked` now checks that
the saving exists.
