# operator-13: a relay with a lost disk cannot rejoin peers whose keys have all changed

Rank 2. **Found by** a model tester, trying to break the fix of operator-3.

**How it shows.** Every peer has changed its key by signed editions, and this relay's file is older than all of
that. After a lost disk it stays silent. If its `signed-roster` is damaged instead, after a change of its own key, it
exits with 2. A peer's `roster export`, put in place of its file, mends both.

**Cause.** Editions travel only in sessions between roster keys, and it knows no key that a peer still holds. It waits
for an edition with its key only if the data directory has none at all.

**Rejected.** Having a peer name its new key on the mesh: the gate lets in only what a known key has sealed. Asking as a client does: a
ticket too is made for a key that the asker knows.

**Fix.** The editions have a copy beside the key, as the floor has. A start takes the copy if it knows more than the data directory. A copy
that the roster file branches off does not count, so the manual's way to give up a branch still works. A relay that has lost both disks, and
whose file knows no peer's key, is a new server, and needs the newest roster as one does.

**Test.** `Cases.lost_disk_after_all_keys_changed` and its variants. The first failed before the fix.
