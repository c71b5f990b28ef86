# client-1401: lines in a pipe were lost with their reader

- **Found by:** a model that read the manual's limits.
- **How it showed:** A reader had taken 10 of 59 blocks when it and `follow --ordered` were killed. The same command went on at block 60. So it did if the client was stopped first, in good order.
- **Cause:** A line counted as told once it was written.
- **Fix:** That holds only for a file. Lines in a pipe count once the run ends in good order, with the pipe open and empty. Otherwise up to 1,024 are repeated.
- **Cost:** A reader that survives the client's kill gets those too, where it got one. Nothing tells the next run which of the two happened.
- **Not chosen:** To note how much the pipe still holds. A reader's own buffer takes dozens of lines at once, and dies with it.
- **Test:** `Cases.both_killed_skips_unread_lines`, also with `--term` and `--file`.
