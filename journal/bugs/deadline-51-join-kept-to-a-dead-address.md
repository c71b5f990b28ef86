# deadline-51: a join kept to an address that had been taken

**Found by** `tessera-sim --pools --seed 830015149`. It broke P2.

**How it showed.** A new client had a relay's cookie just as a hijack took that address. Another of the relay's addresses worked, but the client had no tip for 7 s.

**Cause.** All twelve tries of a join, and the hellos beside them, went to the address that had given the cookie.

**Fix.** Those hellos go to each of the relay's addresses, and the join follows the first cookie that comes.

**Test.** `HalfJoined.*`, which failed before.
