# operator-20: `reload` misjudged what needs a restart

**Found by** a model tester.

**How it showed.** A new `floor_dir` was answered with "Reloaded.", and the floor stayed in the old one. After the usable cores had
changed, every reload failed with "changing validation_threads needs a restart".

**Cause.** `floor_dir` was not compared, and the threads were compared after their defaults.

**Fix.** All three are compared as the file gives them.

**Cost.** None.

**Tests.** `RelayFile.AReloadRefusesWhatNeedsARestart`, which failed before, and `RelayFile.AReloadDoesNotMindThatTheCoresHaveChanged`.
