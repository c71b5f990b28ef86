# operator-280: relays that were all new asked each other for ever

**Found by** a model tester.

**How it showed.** The roster named a snapshot, and all relays started with empty disks. None got past "it is asking its
peers whether to start from the roster's coin snapshot".

**Cause.** The fix of operator-163 waits for a first answer. Only the slow path answered, and it runs after that wait.

**Fix.** A relay that is still starting answers too, with the nonce's bits turned over, so that no resync takes it for a
witness.

**Test.** `Cases.all_new_relays_ask_for_ever`.
