# deadline-543: a block waited for an attestation before it went to any neighbour

- **Found by:** `tessera-sim --neighbours --seed 1200000193`, at ca3a514b.
- **How it showed:** A client's only way was a neighbour whose relay attested nothing for 4.7 s. Its block left only after that.
- **Cause:** Blocks were offered only to neighbours that had once brought an attestation.
- **Fix:** While the search for one fails, those that say they have a way are offered it too, after the others.
- **Test:** `LongRuns.ABlockGoesUpAChainThatHasBroughtNoAttestation`, which failed before.
