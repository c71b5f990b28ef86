# operator-153: a key in another folder left the floor's copy behind

**Found by** a model tester.

**How it showed.** After a change of keys by reloads, and a restore of the data directories, relays announced height 2
where they had announced 5.

**Cause.** The default `floor_dir` follows the first key, but the running relay kept the folder of its start.

**Fix.** Each write goes to the folder in force, and a reload writes the copy at once.

**Test.** `Cases.key_change_strands_floor`.

**A fault of the first fix,** found by another model tester: a reload to a read-only folder passed, and stopped the
announcements. It is now refused (`Cases.reload_to_unwritable_key_folder`).
