# One-way paths

**Problem.** An attacker who aims at nodes takes, for the largest hosting AS, every way out to the relays and every way
in from other clients. The relays' pinned routes still get in, and packets to far neighbours still get out. Relays used
to push whole blocks, unasked, to two silent servers in each such AS. That left 14% of the nodes `stale` and unable to
spread a block, and sent 1.5 MB to addresses that had not asked. [The model](one-way-model.md) puts the cut-off share at
3% if the two halves are joined.

## One mechanism

A neighbour forwards the client's sealed datagram, and the relay treats it as coming from the address in its head. On
the client this is an outbox below one path of a contact. So polls, passes, subscriptions, requests, offers and receipts
are those of a direct path, and there is no second protocol. The options were weighed, and only the chosen ones built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who seals toward the relay? | The client alone | A carrier that sealed it again would be charged for what it cannot check, and an upload has no room for a second envelope. |
| What stops a third address being named? | A keyed hash of session and host, under the relay's lasting key | The pass alone would do for data, but a poll without one draws a short reply, which could then be aimed without forging a source. |
| Can the carrier check it? | No | A signed token would cost 100 bytes and a signature check. Tickets are free, and a hijacker reads tokens off the wire, so it would stop only blind forgers. The carrier instead bounds questions, and takes uploads only behind an offer with real work. |
| Which port is answered? | The one that the first carrier saw | A port inside the token would be lost at each restart. The price is no path behind a NAT that maps each destination apart. |
| How does an upload of 1,230 bytes fit? | It needs no return address, so two bytes more are enough | Fragments need state and double the loss. Longer datagrams fail on IPv6's least MTU. The price is that a node's uploads need no pass, so they go to the slow path's last queue. |
| When is a carrier left? | At each poll that a later candidate gets through | Leaving on failure needs a sign of failure for each kind of message, since a liar passes the polls. |
| What ends a loop? | A count of eight carriers | In a table of recent seals, two datagrams that share a slot would go round for ever. |

The gate needed no new queue: a carried datagram can do nothing that one with a forged source cannot, and is charged alike.

## Rejections

A neighbour's word cannot end a submission, so a relay signs its rejection. It signs the whole offer, not the block's
hash: otherwise a rogue could pass on a valid header with a false size, and bring back two true rejections. What a relay
says of one sender's wrong bytes is not signed at all. One rejection is not enough, since the submitter cannot tell
whether a second relay could be asked; it then times out, and gives that relay's reason.

## What failed

Each was found by `tessera-sim --pools`.

- **A one-way path counted as a relay in reach,** so the client set its neighbours aside, and waited on a relay that lied
  or whose bodies were blocked. It now keeps them at work.
- **The spare path stayed in use.** It is polled every 7 s, so it looked alive while the first path was carried, and drew
  the requests. Seed 0 was 3.2 s late. The first guess, that the send budget had run dry, was wrong.
- **Unused bytes in the head** let a datagram survive a tap that alters one byte of each, so the checker saw clients that
  were fresh without a path (3 of 600 seeds). Such bytes must now be zero.
- The simulator's privacy check, send meter and body filter each read the carrier's head as an envelope.

## Result

Of 2,000 seeds each, 2 fail plain, 1 with `--neighbours` and 8 with `--pools`. Before, 23 of 200 failed with `--pools`. In
six late deliveries that were traced, the late client sent at most six datagrams through a carrier. Reach at full size has
not been measured.

## Not solved

- A recent header with real work that no relay stands for can be offered again and again, to have junk carried as uploads
  within their allowance.
- Two servers that both depend on one-way paths can choose each other. What they carry is dropped until a poll goes by a third.
- Only the first carrier can be asked to [leave its usual way](bugs/deadline-8-carrier-tries-its-guide.md). The model assumes any chain.
- A flood from forged addresses can use up a carrier's allowance for questions.
