# deadline-2900: a home line was measured at 10 Gbit/s

**Found by** traces of the last clients of `world-attack`.

**How it showed.** A client on 50 Mbit/s asked for 1.5 MB within a millisecond, lost a third of it, and had the block after 0.8 to 1.0 s.

**Cause.** A page's pushed sketch is kept until its download begins. The slices were then handed over with one time, and the line took them for a train that had come all at once.
Four pages in a row made that its median.

**Fix.** Such a push is no measure of the line.

**First tried.** Each slice kept the time at which it came. That gave `Line` and the push's deadline times from the past, and `Crowds.PacketsAt150Percent` fell from a goodput of 0.60 to 0.58.

**Test.** `PassedPages.DoNotMakeAHomeLineSeemFast`.

**Not checked.** A client with a mempool may now have no measure of its line at its first block, or only the first sample, which `Line::on_datagram` still takes from those slices.
On real hosts the calm first block of `world-attack` took 2.5 to 2.8 s after this change and others, for 0.5 to 0.8. Those runs were void and their relays slower, so the cause is unknown.
On one machine, by turns and in real time, that block took 0.6 to 0.9 s with this change and 0.5 to 0.9 s at 421e3ae0 (seeds 7401 to 7403). So the code alone does not cause it.
