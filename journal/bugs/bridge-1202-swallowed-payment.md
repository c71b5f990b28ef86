# bridge-1202: the bridge made a node think that its user's payment had been sent

- **Found by:** a model tester, with a stand-in for Bitcoin Core.
- **How it showed:** A payment that was made while the bridge was the node's only peer reached nobody, and was never announced again.
- **Cause:** Core repeats its own user's transaction until one peer asks for it. The bridge asked for every one, and passes on none.
- **Fix:** The bridge reads what is announced by `getrawtransaction`. Without `--node-rpc` it takes none, unless `--ask-for-transactions` says that the node makes no payments.
- **Weighed:** To ask as a peer whenever the node lists another. In a hijack it lists dead peers for up to 20 minutes, which is just when the payment is lost. That rule is left only for a node that lacks the call.
- **Cost:** One call for each transaction. A bridge without `--node-rpc` has no mempool, and relies on forecasts.
- **Test:** `Cases.bridge_swallows_unbroadcast_transaction`, which failed before, also with `--listed` and `--no-rpc`.
