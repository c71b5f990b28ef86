# client-502: `--after` was refused at each restart by the stored chain

- **Found by:** A model tester.
- **How it showed:** The block that a stream had begun after lost a race, and then won after all. Each start still ended with exit code 2.
- **Cause:** Once the block had been found, any chain without it counted against it, even the last run's.
- **Fix:** Only a client that is `fresh` can show that it is not on the best chain.
- **Test:** `Ordered.AStoredChainCannotShow*`.
