# store-30: a rebuild waited for room that it had

**Found by** a model tester, in the fix of [store-26](store-26-failed-merge-fills-disk.md).

**How it showed.** In a unit test, a rebuild of the coin database met a full disk once. The disk then had room, but the store refused every block
with "the disk is too full to build the coin database". Only a restart, or still more free space, would end that.

**Cause.** The store noted the free space after it had removed the failed import, and waited for more. That figure is too high if another program
removes its own file in that moment, or if a thin volume shows under 64 MB that it does not have.

**Fix.** It notes the lesser of that figure and what the import's files had taken. The rule that told a thin volume from a full disk is gone.

**Test.** `Rebuild.ThatFailedForLackOfRoomWhichIsBackAlreadyIsRepeated`.
