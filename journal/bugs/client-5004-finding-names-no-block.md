# client-5004: a relay vouched for blocks that it did not have

- **Found by:** a model tester.
- **How it showed:** Six blocks that only a cut-off relay had were safe on the word of the other two.
- **Cause:** A finding named no block, so it vouched for whatever had come before it.
- **Fix:** It names the relay's tip, and vouches only as far as that chain is the client's.
- **Tests:** `Cases.blocks_of_cut_off_relay_are_safe`, `SafeHeight.AFindingVouchesOnlyForItsOwnChain`.
