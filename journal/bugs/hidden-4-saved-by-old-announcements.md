# hidden-4: `saved` was said on two announcements of any age

**Found by** a model's review of the code, and reproduced on real processes.

**How it showed.** The relays' datagrams to a pool were held up while they got a block and were then killed.
The pool submitted that block, the old datagrams were let through, and `submitblock` said `null` with no
relay running.

**Cause.** Asking for receipts at a hidden address would show whose block it is, so any two announcements that
named the block stood in for them.

**Fix.** A relay counts only if it has answered a poll that was sent after the submission began, and its word
since is that it holds the block. The polls are those that any node sends. An announcement counts too if it was
signed after the submission began, by the host's clock, and comes to a client that is `fresh`. Other announcements still keep the
address from being exposed.

**Wrong guess.** Counting announcements from relays that were "reachable" was not enough: the held datagrams
included answers to polls, recent enough for that.

Polls alone were too strict: behind a neighbour there are none, and a saved block was `inconclusive`
(`Cases.hidden_saved_through_neighbour`).

The host's clock was not enough either, as a model tester showed. With that a minute slow, and other relays to keep the client `fresh`,
announcements 20 s old counted. Now the times that the relays have signed before must agree too (`relay_clocks.h`; `Cases.hidden_saved_with_slow_clock`, which failed before).

A model tester also showed `saved` for a tip that had rotted on both disks, since relays go on announcing it. A relay that answers the public address's
offers now counts only by its receipt (`Cases.hidden_saved_below_snapshot --damaged --tip`, which failed before).

**Cost.** Where the public address hears nothing and the host's clock is fast, `saved` comes with the next poll of a second relay,
and not through neighbours alone.

## One relay that serves a block back

The review also feared that a relay which alone has a block could serve it to the hidden address, so that it
counts as out, and keep it from the mesh. That does not lose the block, with or without this fix: the hidden
client, like any node, offers its tip to relays that lack it. A rule to expose the address in that case was
written, and taken out again as needless.

**Tests.** `Cases.hidden_saved_by_old_announcements`; `Cases.hidden_block_at_one_relay`, which passed before too.
