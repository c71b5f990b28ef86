# bridge-12: unknown words condemned blocks, private transactions were marked public, and Java hung

- **Found by:** The journal, and a model tester for the node that is connected twice.
- **How it showed:** With two connections to its bridge, 39 or 40 of a private node's 40 transactions reached a
  plain client. Java 17 never returned from a 401 to a request with `Expect`.
- **Cause:** Any `bad-` was a fault. Any second connection, or no `--node-rpc`, counted as a public node. Java
  hangs on a body in place of `100 Continue`: against a stand-in server it hung with one, and returned without.
- **Fix:** Only known words are faults. Transactions are public only while `getpeerinfo` lists a peer that is no
  bridge. Such a refusal has no body. Still open: a race's loser is withheld, since the node does not validate it
  and relays serve nothing unvalidated.
- **Cost:** A pool without `--node-rpc` no longer adds to forecasts.
- **Tests:** `private_node_counted_twice`, `AheadSender.*`,
  `RpcValidatorTest.UnknownWordsCondemnNothingUnlessTheNodeMarksTheBlock`,
  `HttpConnection.AsksForThePasswordBeforeTheBody`.
