# operator-231: the emergency removal of a member failed

- **Found by:** A model tester.
- **How it showed:** A reload refused a file from which a robbed pool had been removed, because of an unsigned change that had lapsed long before. For a pool that a later edition had added, `roster remove` only said that the file does not list it. The stolen key stayed in force.
- **Cause:** Any change of the file's text made all its lapsed changes count as new. The manual's steps took every relay's file to be as new as the member.
- **Fix:** Only a member that this edit has changed can refuse the reload. The error and the manual send the operator to `roster export`.
- **Test:** `Cases.emergency_removal_refused`.
