# store-281: a late mount of `floor_dir` lost the roster's editions

**Found by** a model tester.

**How it showed.** A relay lost its data directory and started before `floor_dir` was mounted. It then wrote serial 1
over the copy of serial 2, and trusted a removed relay again.

**Cause.** A failed write is tried again, and replaced the copy unread.

**Fix.** The copy is read before each write. One that knows more, by the rule of a start, stays and is put in force.

**The other files.** The floor's copy was guarded by its content, and only after a failed write. So it was replaced if
its first read failed, and ignored if the bare mount point could be written. `floor-*-block` had no guard. Now each
record knows the folder that it was read from. If another is at that path, nothing is written, and the slow path starts
again and reads them all. `validated-*` is read after its folder is opened, and also where it cannot be written.
A model tester found that a relay which writes nothing missed the mount, so the folder is also watched.
Another showed that the guard by content is still needed, for files that are copied into the same folder.

**Test.** `Cases.late_floor_dir_loses_editions` and its variants; `Cases.late_floor_dir_is_overwritten`, with `--copied`, `--unreadable` and
`--writable`.
