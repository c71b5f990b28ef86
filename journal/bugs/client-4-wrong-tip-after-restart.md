# client-4: a restart gave a lower block as the tip

**Found by** model testers.

**How it showed.** With the tip's file moved away, a restart printed no tip, and ZeroMQ and hooks gave a
race's loser as one. The first line was often `route`. `status` gave a checkpoint as the tip.

**Cause.** The notifier learnt the last run's work only from the repeated tip, which was withheld if its file
was gone. That tip also waited for a needless flush, which other lines overtook. `status` read the tree's root
when a new tree lacked the tip.

**Fix.** The listener is first told the last run's work. The tip is repeated at once; if its file is gone it
is owed again, and other lines wait for it until there is a status to tell. `status`, `route` and hooks keep
the last tip that was told.

**Cost.** A start without the tip's file fetches one block more.

**Tests.** `Cases.restart_publishes_lower_tip`, `Cases.first_line_is_not_the_tip`,
`Cases.status_gives_checkpoint_as_tip` (which depends on timing).
