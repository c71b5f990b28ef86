# relay-32: a relay on a slow disk never came back from a restart or a pause

**Found by** a model tester.

**How it showed.** With syncs of 0.6 s a running relay kept P1. After a restart or a pause of 4 s it said "it is writing its work
floor to disk" for as long as the disk stayed slow. With quicker syncs a start wrote the floor twice. The log could name a wait
that had ended up to 5 s before.

**Cause.** A record covers 2^20 signatures after its `seq`. While no record covered it, `seq` followed the clock in microseconds,
also during the write. A write of over 1.05 s was so out of date when it ended. A wait behind an external validator's call,
on the same worker, counted too. The log took one change of reason in 5 s.

**Fix.** The clock is not read during a write, so one write is enough however long it takes. A reason with new words is logged at
once. A floor that cannot be written, and one that takes turns with a validation, each have their own words.

**Not done.** The floor has no worker of its own. It is written into the block log, under the lock that a validation holds. So
after a pause it can wait for one call of a slow validator, and says so.

**Tests.** `Restart.OneWriteOfTheFloorIsEnoughHoweverLongItTakes` and `Cases.slow_sync_keeps_relay_silent`, also `--pause`, which
failed before. With syncs of 1.5 s the relay was silent for all of the 30 s watched, and now is back 3.0 s after a pause.
