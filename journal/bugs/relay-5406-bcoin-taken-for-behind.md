# relay-5406: bcoin was taken for a node that is behind

- **Found by:** a model tester.
- **How it showed:** An invalid branch had left bcoin two blocks below the relays' tip. An emptied relay then stopped one block short for good, with "the validating node is behind".
- **Cause:** -1 confirmations were taken for Bitcoin Core's word. bcoin counts a side block's down from its tip, and gives -1 two blocks above it.
- **Fix:** The parent then has 0, which Bitcoin Core never gives.
- **Test:** `Cases.bcoin_taken_for_behind`.
