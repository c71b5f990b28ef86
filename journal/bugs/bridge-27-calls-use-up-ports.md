# bridge-27: calls to a node used up the local ports

- **Found by:** A model tester, after public reports of the same fault in other programs.
- **How it showed:** Of 30,000 calls through the bridge, 1,768 failed, and a pool's block reached its node 26 s late. A relay's validator failed likewise.
- **Cause:** Each call had a connection, which the caller closed first. Its port then stayed in TIME_WAIT for a minute.
- **Fix:** `monitor::HostClient`, for both. See [the design](../node-connections.md).
- **Cost:** Idle connections stay open at the node until it closes them, or the next call finds them older than 4 s.
- **Test:** `node_calls_use_up_ports`, also `--validator`; both failed before. `--closes` counts lost and repeated calls.
