# operator-5: step 3 of a key change cut the relay off the mesh

**Found by** a model tester.

**How it showed.** After `roster promote`, with the peers reloaded before the relay itself, that relay
heard nobody and nobody heard it.

**Cause.** It sealed mesh datagrams only with the key that its own roster called current, which the
peers had dropped.

**Fix.** A peer shows which key it accepts by the one that it seals to. The mesh answers with that key
(`slowpath/mesh/peer_session`), and follows only heartbeats that are not overtaken, so a recording cannot
switch it. Snapshots and the search for editions ask with each key held, and answer in the same way.

**Cost.** None.

**Test.** `Cases.promote_order_cuts_relay`.
