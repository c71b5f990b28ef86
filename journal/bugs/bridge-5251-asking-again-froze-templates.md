# bridge-5251: asking again about a large mempool kept new transactions out of templates

- **Found by:** a model tester, trying the fix of bridge-5209.
- **How it showed:** With 24,000 entries at 1 ms each, and no `getprioritisedtransactions`, the best new transaction was missing after 5 s.
- **Cause:** A round began with its share of the old entries. That share grew with the last round's length, so each round made the next longer.
- **Fix:** Old entries are asked about beside the rounds, at most 4,000 at once. The next round takes the answers. The manual lists the call among those to allow.
- **Not chosen:** To cap a round's share by time. A large mempool's rounds rest for a second, so a pass would take far over 30 s. Nor do candidates go first, since a slow node would then never be asked about a raised transaction.
- **Cost:** A second connection to the node. One that needs over 30 s for all its entries delays `prioritisetransaction` by as much.
- **Test:** `Cases.large_mempool_freezes_templates`, which failed before.
