# hidden-5304: a plain outage exposed the hidden address

- **Found by:** a model tester.
- **How it showed:** The host was offline for 12 s, and found a block. When both lines returned, the block left from the hidden one at once. A bridge that stood still for 8 s did the same.
- **Cause:** The waits counted from the submission, also through time in which nothing could be tried.
- **Fix:** Both waits begin anew when any client gets a way after none had one. That happens twice at most without headway between, so a line that comes and goes keeps no block in.
  An address that has heard nothing for 2 s is not exposed either: at an outage's onset the public client may be the first to know.
- **Wrong guess:** To restart the wait when the public client regains its way. The hidden one may be back first.
- **Cost:** In a true hijack, a block waits until 3 s after an outage or a start, and not 1 s after its submission.
- **Test:** `Cases.outage_exposes_hidden_address`, also with `--pause`; `Outage.ExposesNothing`, `Hidden.NorDoesAHostThatStoodStill`, `Hidden.LinesThatComeAndGoKeepNoBlockIn`.
