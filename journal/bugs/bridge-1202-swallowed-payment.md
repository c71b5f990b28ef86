# bridge-1202: the bridge made a node think that its user's payment had been sent

- **Found by:** a model tester, with a stand-in for Bitcoin Core.
- **How it showed:** A payment that was made while the bridge was the node's only peer reached nobody, and was never announced again.
- **Cause:** Core repeats its own user's transaction until one peer asks for it. The bridge asked for every one, and passes on none.
- **Fix:** The bridge reads what is announced by `getrawtransaction`. Without `--node-rpc` it takes none, unless `--ask-for-transactions` says that the node makes no payments.
- **Wrong guess:** That a node which lacks the call may be asked as a peer while it lists a stranger. A model tester showed two losses: in a hijack a node lists dead peers for up to 20 minutes, and the node that is asked need not be the one that answers calls.
- **Cost:** One call for each transaction. A bridge without `--node-rpc` has no mempool, and relies on forecasts.
- **Test:** `Cases.bridge_swallows_unbroadcast_transaction`, which failed before, also with `--listed` and `--no-rpc`.
