# client-44: half-written files outlived a kill

**Found by** a model tester.

**How it showed.** Three `kill -9` during a catch-up left 28 hidden files, with 25 MB, in `--blocks`.

**Cause.** Each draft had its thread's number in its name, and nothing removed those of a dead process. The store removed only the drafts of its images.

**Fix.** A writer holds a lock on its draft. Drafts without one are removed when a program takes a directory into use, and before a single file is
replaced in it. The store removes the drafts of all its files.

**An option that lost.** One fixed name for each draft needs no search. But a side block is never written again, and a paused writer would hold up the next.

**Tests.** `Cases.partial_files_outlive_kill`, `Durable.OnlyTheDraftsOfDeadWritersAreRemoved` and `Drafts.ThatACrashHasLeftAreRemovedAndNoOtherFile`.
