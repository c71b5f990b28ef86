# bridge-32: a key that an ACL gave to the service's user was refused

- **Found by:** A model tester, after reports about systemd's `LoadCredential=`.
- **Cause:** On a file with an ACL, the group's mode bits are the ACL's mask, and were read as the group's rights.
- **Fix:** The ACL is read. It may let in the owner, root and the program's own user, and nobody else.
- **Test:** `key_given_by_acl_refused`, which failed before. It also tries four wider ACLs.
