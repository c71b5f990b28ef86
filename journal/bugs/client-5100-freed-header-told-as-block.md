# client-5100: freed memory was told as a block

- **Found by** a model tester, who tried faults from public bug reports.
- **How it showed:** `follow --state --blocks` restarted over 672 blocks later, with its last tip's file gone. The `header` line, `--on-header` and `hashblock` gave freed memory as a block.
  Its false work was stored in `noticed`, so both notices stayed silent, also after restarts.
- **Cause:** `Reporter` has two queues to the listener. A forgotten header tree went behind the slow one only, since the prompt one was taken to be always ahead. It is not while the last run's tip is awaited.
  The disk's thread also walked down from a batch's tip, which nothing kept alive for a library's user with `at_once`, `blocks` and no state.
- **Fix:** The tree goes into both queues, and `on_forgotten` is told by whichever is later. That covers every call, present and future. A batch holds a work and no entry. A stored notice whose header does not give its hash, or whose work no chain could have, is dropped at the start.
- **Not chosen:** Queueing copies of the entries. A copy's `parent` would dangle as well, and the library promises that an entry and its ancestors stay valid.
- **Tests:** `Cases.restart_without_block_files_tells_garbage`, `ReporterTest.AForgottenTreeOutlasts…`, `NotifierTest.AStoredNoticeOfNoRealBlockGivesWay`.
