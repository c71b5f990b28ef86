# store-4: the scrub missed damage that a restart then tripped over

**Found by** two model testers.

**How it showed.** A flipped bit in a commit, an undo record or a pruned block's frame, or a removed
`base`, passed two scrubs. The next restart lost the chain from there on.

**Cause.** The scrub read only the bodies of held blocks, and took a missing image for sound. It also
gave up on a bad index whose log was damaged too.

**Fix.** It reads each held block's undo record and commit, and every frame, mark and status of the
newest log. A block with a sound body is stored again from its own bytes, so this needs no peer. Its
spent coins are worked out from the blocks below it and an image. A bad index is written from the log
and from memory together. A missing `base` gets its anchor back. An opening keeps a block whose undo
record alone is damaged.

**Cost.** The scrub also reads the undo records, 17% of a typical log. Working one out again can read
back to the last image below it, at the scrub's pace.

**Tests.** `Cases.scrub_misses_damage` and its variants, `LogDamage.TheScrubMendsAnyRecordOfTheNewestLog`,
`LogDamage.AnIndexIsMended…`, `Scrub.PutsBackABaseThatIsGoneOrEmpty`.
