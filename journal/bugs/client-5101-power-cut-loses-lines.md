# client-5101: a power cut lost lines of a file

- **Found by** a model tester, who tried the manual's caveats on a disk whose power can fail.
- **How it showed:** `follow --ordered >> file` caught up 1,500 blocks, and the power failed seconds later. Heights 3 to 484 never had a `connect` line. With plain `--block-events`, all recent lines were lost.
- **Cause:** Standard output was never synced, and the state was. Three things took a written line for safe: the record of delivered blocks, the stream's list of lines to repeat, and the note of how many were written.
- **Fix:** A file is synced before the record is saved, before the stream forgets a line, and at an end in good order. Both run on the disk's thread, so no status line waits. The note is not synced, and may reach the disk before the lines.
  So it names the boot and the file's length, and counts only while the host has not booted and the file has not shrunk.

| Not chosen | Why |
|---|---|
| A sync after each line | A burst of 1,000 lines on a disk with syncs of 10 ms would hold a `stale` line back for 10 s. |
| Noting only synced lines | A kill would repeat a whole burst, where one line is promised. |

- **Cost:** With a file as output, up to one sync of it a second while lines come. After a power cut, up to 1,024 lines are repeated.
- **Limit:** If a run is killed, the next writes to another file, and the power fails before the kernel has written the first file back, those lines are lost.
- **Tests:** `Cases.power_cut_loses_lines_of_a_file`, `Ordered.LinesThatTheirFileHasLost…`.
