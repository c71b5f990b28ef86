# operator-24: a stranded relay with no room blamed its peers

Rank 3. **Found by** a model tester.

**How it showed.** Its status said "no peer gives the roster's snapshot". Only the log said that the snapshot was too large for the disk.

**Cause.** A fetch that had failed left no reason behind.

**Fix.** The status repeats the last one. The same tester found two steps that the manual lacked, which it now has: for a relay that was down while
every peer changed its key, and for editions that 0.2.0 signs during an upgrade.

**Test.** `Cases.stranded_relay_lacks_room`.
