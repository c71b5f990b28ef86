# relay-413: stray heartbeats count as hearing half of the roster

- **State:** Open.
- **Found by:** a model tester.
- **How it showed:** Of three relays, a client reached only one, which got 3% and 20% of its peers' datagrams. The client was `fresh` for 49 s of 50.
- **Cause:** Any heartbeat makes a peer count, unless two peers may be hiding a block.
- **Tried:** To apply that to one such peer. It halved the time, gave a needless `isolated` at 40 to 48% loss, and was taken out with its story. A longer window could tell the two apart.
- **Test:** `Cases.stray_heartbeats_keep_client_fresh`, which is expected to fail.
- **Tried again:** To measure each direction of a doubtful link by 200 soundings a second, while the half depends on it ([the patch](relay-413-soundings.patch)). The case and the old story passed, but goodput in `Crowds.Packets*` fell to 2%, which is not traced. It was not kept.
