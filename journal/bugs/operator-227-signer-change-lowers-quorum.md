# operator-227: replacing a signer lowered the quorum

- **Found by:** A model tester.
- **How it showed:** 3 of 3 became 2 of 3, and two signers put an edition in force.
- **Cause:** A quorum that equalled the majority was taken for the default, and followed it down.
- **Fix:** `remove-signer` lowers it only to the number of signers left. `add-signer` takes that back, up to the quorum in force.
- **Cost:** Adding before removing turns 2 of 3 into 3 of 3. The other order keeps it.
- **Second look:** A model tester showed that a quorum which was not signed yet still fell if the old key went first. That removal is refused.
- **Test:** `SignedRoster.ReplacingASignerLowersNoQuorum`. `SignedRoster.TheDefaultQuorumIsAMajority` had expected the fall from 3 of 4 to 2 of 3, and now expects 3.
