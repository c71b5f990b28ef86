# bridge-21: a bridge that waited for its node could take the node's port

- **Found by:** A model tester, as a lead.
- **How it showed:** With `--connect` to a port on the same host that the kernel also gives to outgoing connections, the
  node could not listen: "Address already in use". The log said "it is this bridge itself".
- **Cause:** A try that is given the port which it dials connects to itself. It was closed in the usual way, and so held
  the port in `TIME_WAIT`. Calls to `--node-rpc` and to a validator dial in the same way.
- **Fix:** Such a connection is reset, and counts as refused.
- **Cost:** None.
- **Tests:** `bridge_dials_itself`, which failed before.
