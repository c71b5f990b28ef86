# hidden-13: in a hijack, relays that had fallen behind were not refilled

Rank 2. **Found by** a model tester.

**How it showed.** The relays in reach lacked three of the pool's blocks. Its next one left by the hidden address, and was never saved, for want of its parent.

**Cause.** The bridge knew the relays' tips only from its public address.

**Fix.** With none from there, it goes by those that a hidden address hears, once that is exposed.

**Test.** `Cases.hidden_refill_in_a_hijack`, which failed before.
