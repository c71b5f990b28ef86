# deadline-17: replays kept two servers greeting each other

**Found by** `tessera-sim --neighbours --seed 340017935`. Fixed.

**What showed.** Two serving ports sent each other over 2,000 greetings a second.

**Cause.** An attacker swapped each datagram for an old one. A port dropped the repeat of a sealed datagram, but answered every copy
of a greet, which has no seal. Each answer became a greet to the other server, so every poll began a loop that never ended.

**Fix.** Copies of one greet from one address get one answer in 100 ms. **Cost:** 4 KB for each serving port.

**Test.** `Replays.OfGreetsDoNotKeepTwoServersAnsweringEachOther`, which failed before.
