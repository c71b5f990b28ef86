# operator-230: a file was replaced by rename, whatever it was

- **Found by:** Two model testers.
- **How it showed:** An edit dropped the roster's ACL, so the relay could neither reload nor start. `report --html` turned a pipe, a device or a symbolic link into a plain file, and a page lost its owner and mode.
- **Cause:** Files that users name were written as a program's own are. The roster's editor put mode and owner back, but only after the rename.
- **Fix:** `save_file()` writes to pipes and devices, follows links, and gives the draft the old file's access before the rename. Rosters, pages, and what the lab and the planner write for the user all go through it.
- **Second look:** A model tester showed that an edit by a member of the group locked the owner out. That is refused (`Cases.group_edit_locks_owner_out`).
- **Test:** `SaveFile.*`.
