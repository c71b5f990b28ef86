# deadline-2900: a home line was measured at 10 Gbit/s

**Found by** traces of the last clients of `world-attack`.

**How it showed.** A client on 50 Mbit/s asked for 1.5 MB within a millisecond, lost a third of it, and had the block after 0.8 to 1.0 s.

**Cause.** A page's pushed sketch is kept until its download begins. The slices were then handed over with one time, and the line took them for a train that had come all at once.
Four pages in a row made that its median.

**Fix.** Each slice keeps the time at which it came.

**Test.** `PassedPages.DoNotMakeAHomeLineSeemFast`.
