# client-222: a side block below a new client's checkpoint never came

- **Found by:** A model tester.
- **How it showed:** A shorter branch won. A saved block that forked 70 below the new tip then reached an older client, and not one that had begun at a checkpoint.
- **Cause:** The tree's root was chosen for the former height, and fell only for a claim of more work.
- **Fix:** When the tip's height falls to within the fork window of the root, the client reads older headers.
- **Second look:** A model tester showed that a client which started afterwards still got the old checkpoint. Relays and servers now drop a certificate that is no longer deep enough.
- **Test:** `Cases.side_block_below_checkpoint_never_comes`.
