# operator-282: a rebuilt relay with a new key takes itself for new

**Found by** a model tester.

**How it showed.** Three relays that retain 1,000 blocks were rebuilt in turn, each with a new key under its old id. Each
jumped to a shallow snapshot, and 300 saved blocks were then on none.

**Cause.** A peer forgets a relay's announcement when its key is revoked, and `PastCheck` takes no announcement to mean
that the relay never held blocks.

**Fix.** Open, and none was tried. A peer would have to keep, and to tell, that an id has held blocks.

**Test.** `Cases.new_key_jumps_to_snapshot`, expected to fail.
