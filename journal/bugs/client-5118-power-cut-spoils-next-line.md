# client-5118: after a power cut the next line was glued to zeros

- **Found by** a model tester, who tried to break the fix of [client-5101](client-5101-power-cut-loses-lines.md), before any release.
- **How it showed:** The output file ended in zeros, and the next run's first line followed them, so it was no JSON.
- **Cause:** ext4 had committed the file's length and not its last lines, and `follow` never looked at how its file ends.
- **Fix:** At a start it takes zeros and half a line of its own off the end. Another program's text only gets a line feed.
- **Limit:** It must be allowed to read the file, and zeros in the middle stay.
- **Tests:** `Cases.power_cut_spoils_next_line`, `EndOfFile.*`.
