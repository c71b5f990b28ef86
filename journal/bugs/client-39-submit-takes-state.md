# client-39: root's `submit --state` keeps a stopped bridge from starting

**Found by** a model tester.

**How it showed.** `sudo tessera-client submit --state DIR` ran while that bridge was down. Its next start ended with "cannot read DIR/memory: Permission denied".

**Cause.** With no client running there, `submit` took the directory as its own, and wrote files that only root can read.

**Fix.** It only reads a directory of another user, as it does a running client's. The owner of `memory` decides, since
another model tester showed it again with a directory of root's that the bridge's group may write to.

**Cost.** None.

**Test.** `Cases.submit_takes_another_users_state`, also with `--group`. Both failed before.

**A directory in which the bridge has never run.** Taking the owner from the `memory` file lost that case for a submitter other than root, as a model tester found;
it is mended (`--new`). A new directory of root's shows no owner either (`--new --group`, which failed before). So `submit` now takes a new directory only if it is
its user's own, and no other may write to it. A user's own group does not count as another. In any other it reads what is there, and stores nothing.
