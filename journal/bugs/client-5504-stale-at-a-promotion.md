# client-5504: a client was briefly `stale` if an edition overtook its relays' new keys

- **Found by:** `Cases.key_promotion_makes_pool_stale`, beside a load. On 0.6.0 it failed in 2 of 12 runs, and its control in 1 of 12.
- **Cause:** If the edition comes before a relay's first announcement under its new key, the contact is made anew. That wiped its proof of freshness, and with all relays at once the client had none for two round trips.
- **Fix:** While the relay is still listed, only its claims are dropped. Its last proof runs out as any does.
- **Cost:** A proof that a stolen key gave before the edition counts for the rest of its 4.5 s.
- **Tests:** That case, and `Freshness.AProofOutlastsItsRelaysKeyByNoMoreThanItsLifeAndAClaimNotAtAll`.
