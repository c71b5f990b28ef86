# operator-5509: a relay's key could be a signer

- **Found by:** a model tester.
- **How it showed:** `roster add-signer` took a key that lies on a server, although no key may appear twice.
- **Cause:** The signers were compared only with each other.
- **Fix:** `add-signer` and `sign` refuse a signer with a relay's or a pool's key. Such a roster is still read, since an edition that has been signed must open for good.
- **Test:** `Cases.signer_may_be_a_relays_key`.
