# operator-1: the emergency `roster remove` left the stolen key in force

**Found by** a model tester.

**How it showed.** A pool had changed its key by signed editions, reloaded at one relay, so the other
relays' files still named its first key. `roster remove --pool` on those files and `reload` exited
with 0, gave no warning, and the relays went on admitting the newer, stolen key.

**Cause.** `carry_removals` took the *keys* that the file had lost out of later editions. The stolen
key had never been in the file.

**Fix.** A *member* that is missing from the file stays out under any key, for relays and pools, at
relays and clients. That alone would have broken the manual's next step, in which the signers give the
member a new key: a relay knows only the first and the last list of pools, so it cannot tell a key
that was signed before the removal from one signed after it. So the relay notes which keys the member
had at that moment (`wire::Dismissal`), in `signed-roster`, and only those stay refused. With no note, or a
damaged one, the member stays out.

**Wrong guess.** The first fix noted the keys at each reload. A model tester cut one relay off the mesh during
the key change: it noted the older key, and admitted the stolen one once it had caught up. The note is now made only
when the relay has heard every peer for longer than it takes to fetch an edition.

**Rejected.** Refusing the reload and pointing to `roster export`: a restart with the same file would
still have admitted the thief.

**Cost.** `signed-roster` has further items at its end, which earlier releases skip. A relay whose file
lacks a member, and which has no note, needs the newest roster as its file before it admits that
member's new key; it warns of that.

**Tests.** `Cases.emergency_removal_keeps_key`, which no longer accepts a warning; `Cases.removal_noted_while_behind`; `UnsignedRemoval.*`.
