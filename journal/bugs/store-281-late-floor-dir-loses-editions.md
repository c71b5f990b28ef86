# store-281: a late mount of `floor_dir` lost the roster's editions

**Found by** a model tester.

**How it showed.** A relay lost its data directory and started before `floor_dir` was mounted. It then wrote serial 1
over the copy of serial 2, and trusted a removed relay again.

**Cause.** A failed write is tried again, and replaced the copy unread.

**Fix.** The copy is read before each write. One that knows more, by the rule of a start, stays and is put in force.

**Not covered.** `floor-*-block` and `validated-*` have no such guard of their own. No case shows a loss there.

**Test.** `Cases.late_floor_dir_loses_editions`.
