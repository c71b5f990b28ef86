# store-10: a stolen key silenced its relay for good

**Found by** a model tester.

**How it showed.** One announcement of false work kept a relay silent, also after its key was replaced.

**Cause.** The floor took a witness's word for good. Peers likewise kept the highest announcement for
good, and a false `seq` could wrap.

**Fix.** The floor's record tells the relay's own work from a witness's, and names the key behind the
latter. That part ends when the relay no longer holds the key. Peers forget an announcement that the
roster no longer bears out. A shown `seq` counts up to 2^62.

**Cost.** A peer is no witness between a relay's key change and its next announcement.

**Test.** `Cases.stolen_key_silences_for_good`.
