# operator-13: a relay with a lost disk cannot rejoin peers whose keys have all changed

**Open.** Rank 2. **Found by** a model tester, trying to break the fix of operator-3.

**How it shows.** Every peer has changed its key by signed editions, and this relay's file is older than all of
that. After a lost disk it stays silent. If its `signed-roster` is damaged instead, after a change of its own key, it
exits with 2. A peer's `roster export`, put in place of its file, mends both.

**Cause.** Editions travel only in sessions between roster keys, and it knows no key that a peer still holds. It waits
for an edition with its key only if the data directory has none at all.

**Not tried yet.** Editions carry their own signatures, so a relay could ask for them as a client does, with a ticket.
But a ticket too is made for a key that the asker knows.

**Test.** `Cases.lost_disk_after_all_keys_changed`, expected to fail.
