# store-154: writes to a failing disk piled up

**Found by** a model tester.

**How it showed.** While syncs in `floor_dir` failed, 200 blocks of 1.5 MB took 300 MB more memory, and 29.6 GB of
writes.

**Cause.** A file remembers its writes until a sync passes, and repeated all of them at each try, also those that later
ones had overwritten.

**Fix.** An overwritten write is forgotten, and a slot file lets go of a file that it replaces. In the tester's case the
relay now writes 574 MB, and its sound peer 572.

**Tests.** `Durable.OnlyTheNewestContentOfAPlaceIsWrittenAgain` and `SlotFile.LetsGoOfAFileThatFails*`.
