# client-5112: the API said "try again" for ever

- **Found by** a model tester, who tried what an exchange depends on.
- **How it showed:** Once all relays had been started from a snapshot, an unknown block got only "the client lacks older headers".
- **Cause:** A block counted as unknown only if the headers reached the genesis block.
- **Fix:** It also does once every relay has said that it has no older headers. A silent relay has not. The 404 then names the height at which they begin, since a block below that may well be of the best chain.
- **Test:** `Cases.api_says_try_again_for_ever`.
