# bridge-602: a template that came after the pool had hung up counted as given

- **Found by:** a model tester.
- **How it showed:** A node took 7 s over a block and made no template meanwhile. The pool gave up after 5 s, and no notice followed.
- **Cause:** `Reminder` took the late answer for work that the pool had.
- **Fix:** The first template on a tip that takes longer than the 4 s for which a call may be held counts as a failure, so a notice follows. Only the first does, or a node that is always slow would be asked without end.
- **Test:** `Cases.no_notice_after_pool_gave_up`, which failed in four runs of four before.
