# deadline-45: an overtaken page of headers drew its whole reply again

**Found by** `tessera-sim --pools --seed 28`, after a change of timing. Fixed.

**What showed.** In a fork of 105 blocks a serving port sent 778 datagrams beyond its rate, and may send 700. One client had the same 16 pages five times in 130 ms.

**Cause.** A gap below a page was asked for at once, though links reorder, and an earlier read's pages may still be arriving. A reply has all the pages from the gap on.

**Fix.** A short read waits 15 ms for the gap, and a round trip after its last question. The seed then needs 538.

**Tests.** That seed, which failed before, and `HeaderReader.APageThatWasOnlyOvertakenIsNotAskedForAgain`.
