# bridge-1105: Bitcoin Core stayed behind though the relays held what it needed

- **Found by:** a model tester, with a stand-in for Bitcoin Core.
- **How it showed:** With `retain_blocks = 100`, a node 20 behind stayed there. With 400, one 350 behind did.
- **Cause:** From a peer that claims no old blocks Core fetches across 17 at most, and across 286 from one that claims the recent ones. The bridge claimed more only to nodes that had hung up, which Core does not do. It also hung up only when the bit for all blocks changed, and not the other.
- **Fix:** A node that is further behind, and needs nothing that the relays have dropped, is told of every block. If it falls so far behind while connected, and fetches nothing, the bridge hangs up. With `--connect` it remembers the node's height for the next call. Any change of the bits ends the connection. A gain first lets a download finish: to hang up at once left the stand-in over 100 blocks behind until it dialled again.
- **Not chosen:** To claim every block to each node that needs no older one. That saves Core's minute before it dials again, but a node that began at a snapshot would ask for the blocks below it.
- **Tests:** `Cases.core_cannot_catch_up_at_pruning_relays`, whose four forms failed before, `Cases.service_bits_change_without_hangup`, and `Peer.HangsUpWhenTheRelaysGainOrLoseTheRecentBlocks`.
