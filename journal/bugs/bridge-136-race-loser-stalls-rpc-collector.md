# bridge-136: with `--node-rpc` alone, the block that decided a race was late

- **Found by:** a model tester.
- **How it showed:** Relays that validate by bcoin withheld a race's second block. Its child reached them after 45 to 70 s.
- **Cause:** `RpcCollector` began no round while a submission was open, ended a round at the pool's own block, and kept its backoff for a new tip.
- **Fix:** A new tip begins a round. A block that is under way is skipped, and its child follows in its lane.
- **Test:** `Cases.race_loser_stalls_rpc_collector`.
