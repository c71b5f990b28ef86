# operator-232: an edition with nine addresses kept a relay from starting

- **Found by:** A model tester.
- **How it showed:** `roster move`, `sign` and a reload at another relay all passed. The moved relay ended at its next start.
- **Cause:** Only the binding of the sockets knew the limit.
- **Fix:** Adding, moving and signing refuse such an entry. The reader still takes it, since signed editions must open for good.
- **Test:** `SignedRoster.MoreAddressesThanARelayCanBindAreNeitherWrittenNorSigned`.
