# neighbour-39: false repair data overwrote bytes that had been checked

**Found by** `Download.KeepsItsInvariantsAndEndsWithTheBlock`, once neighbours were asked for repair data. Fixed.

**What showed.** A download of a true description failed. A server would have passed the spoilt bytes on, and been taken for a liar. No wrong block was ever taken.

**Cause.** A restored piece was written whole, although only some of it was missing. A piece can lie across the end of a segment that has been checked, and
that is not checked again. A neighbour could send such data unasked, under the token of any request.

**Fix.** Only the missing bytes of a piece are written.

**Wrong guess.** I first blamed wrong bytes that a restoration carries from one segment into another, whose own writer is then named. That was possible too, so
a restoration now counts as written by all who had a part in it.

**Test.** `Assembly.FalseRepairDataLeavesCheckedBytesAlone`, which failed before.
