# bridge-7: a relay served witnesses that its node had never judged

- **Found by:** A model tester.
- **How it showed:** Before BIP 141, a block that the node held without witnesses was saved and served with them.
- **Cause:** Only a block with a bare nonce counted as having two bodies.
- **Fix:** Every block with a commitment from before `witness_time` does. Its bytes are valid only if the node has
  just accepted them, or shows the same. A fault of size or encoding counts only against the bytes.
- **Cost:** One `getblock` for such a block that the node had first. For a node that has pruned it,
  see bridge-11.
- **Tests:** `validator_passes_unjudged_witnesses`,
  `RpcValidatorTest.WitnessesFromBeforeTheirTimeAreValidOnlyIfTheNodeHasJudgedThem`.
