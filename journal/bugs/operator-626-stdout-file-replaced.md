# operator-626: `report --html /dev/stdout >> FILE` replaced the file

- **Found by:** A model tester.
- **How it showed:** What the file held was gone, as was what the shell wrote afterwards.
- **Cause:** `save_file()` followed the link through `/proc/self/fd` to the file's name.
- **Fix:** It writes to the descriptor. The lab's and the planner's output go the same way.
- **Left as it was:** A plain file is still replaced by a rename, so that a crash cannot tear it. So another hard link keeps the old content, and a file that is a mount point is refused.
- **Test:** `SaveFile.ADescriptorIsWrittenToWhereItStands`.
- **Missed at first,** as a model tester showed: the descriptor shares the caller's flags, so output to a pipe that does not block ended at 64 KiB. It now waits for room, by the call that logs and `follow` use (`Cases.nonblocking_pipe_cuts_output`). And `/proc/PID/fd/1` still replaced its file. It is written to if it was inherited, and otherwise appended to (`SaveFile.SoIsThatOfAnotherProcess`).
