# relay-156: a block that no validator had judged silenced a restart

**Found by** a model tester.

**How it showed.** A relay that was restarted while its node hung on a block stayed silent for as long as the node did.

**Cause.** The block went to `floor_dir` before its verdict, and after a restart any block there may have been
announced.

**Fix.** With an external validator it is written once that has passed it, beside the store's own write. That covers a
crash too, which withdrawing it at a clean stop would not.

**Test.** `Cases.unjudged_block_silences_restart`.
