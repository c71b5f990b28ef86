# bridge-5204: beside bcoin, a fee filter was taken for 0

- **Found by:** a model tester, with real bcoins.
- **How it showed:** Two pools' nodes told their strangers of none of 20 cheap transactions. All 20 reached the relays as public, and a plain client's node.
- **Cause:** bcoin lists no fee filter, and a missing field counted as none. btcd's spelling and Bloom filters were not seen either.
- **Fix:** Public needs [proof](../public-transactions.md), and a field that is missing gives none.
- **Cost:** Beside bcoin or btcd nothing goes ahead by default.
- **Test:** `Cases.fee_filter_ignored_beside_bcoin`, which failed before, and `Transactions.*`.
