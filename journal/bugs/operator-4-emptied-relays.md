# operator-4: emptying one relay at a time lost all blocks below the snapshot

**Found by** a model tester.

**How it showed.** No relay pruned, and the roster still named an old snapshot. After each data directory
had been emptied in turn, as the manual allows, 200 of 300 saved blocks were on no disk.

**Cause.** Every empty relay started from the snapshot, and nothing fetches what lies below one.

**Fix.** A relay without `retain_blocks` is to hold every block, so it replays the chain. It turns to the
snapshot only when it is stranded, and only if it hears every peer: the one peer with the old blocks may
just be restarting, and the jump cannot be undone.

**Rejected.** Using the snapshot while two other relays hold the history: nothing is lost then, but a relay
that loses its disk is promised every block back. Fetching older blocks afterwards would keep the quick
start, but needs a header tree whose root can move down, in the store and in the slow path.

**Cost.** A new relay without `retain_blocks` takes as long as the whole chain does. One that is stranded
waits for a dead peer until that is removed from the roster; its status names the peer.

**Tests.** `Cases.emptied_relays_lose_history`; `Snapshot.IsPassedOverByARelayThatKeepsEveryBlock`;
`Retention.ARelayThatKeepsEveryBlockWaitsForThePeerThatMayHaveThem`. The tests and cases that start a
relay from a snapshot now give it `retain_blocks`, so that it still does.
