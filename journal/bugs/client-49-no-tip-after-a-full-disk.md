# client-49: after a full state disk, a client gave no tip until the next block

**Found by** a model tester.

**How it showed.** A bridge told of six tips while its state disk was full. After a restart with room, the client printed those blocks but no tip,
and was `stale` with `block_overdue`.

**Cause.** On a full disk only the floor is stored, so the stored tip lies below it. Since [the record of deliveries](../deliveries.md), a client
with any stored tip took the tip at the floor for one that it had already.

**Fix.** Only a stored tip that reaches the floor counts so. The floor's file names its block, so a rival with as much work is still left out.

**Test.** `Cases.tip_returns_after_full_disk`.
