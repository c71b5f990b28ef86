# bridge-22: a false `trouble (node)` for a minute after bcoin had caught up

- **Found by:** A model tester.
- **How it showed:** With `--node-rpc`, for 59 s after the node had every block: `did not take block ...: "rejected: duplicate"`.
- **Cause:** bcoin says `duplicate` of an orphan too. The bridge believed it only once it had itself given the parent,
  which here came by the peer protocol.
- **Fix:** It asks `getblockheader`, which knows no orphan.
- **Cost:** One more call for each doubted answer.
- **Tests:** `node_rpc_false_trouble_after_catch_up`, which failed before.
