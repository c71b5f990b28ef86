# deadline-4004: an uplink that has just narrowed is shared among the relays

- **Found by:** A model tester, on real processes. **Open.** It breaks P1, as in 8be38202.
- **How it shows:** An uplink was measured as wide, and then fell to 20 Mbit/s. 1.5 MB took 1.6 to 3.2 s, and 3 uploads of 10 missed the 2.65 s that are allowed. At 6 Mbit/s, in virtual time, it takes 4.4 s for 4.
- **Cause:** The fix of [deadline-4000](deadline-4000-wide-uplink-kept-from-sound-path.md) serves every path that loses little, and relays that pace their requests lose little of a shared line. Before it, those uploads took 1.1 to 1.8 s, and in 8be38202 2.3 to 3.4.
  The uplink counts as wide until three probes in a row have shown less.
- **Also seen once:** On a line that always had 20 Mbit/s, one node took 1.7 to 2.2 s for 1.1. A probe during its first upload may have read the line as wide. Eight more nodes did not show it.
- **Next step:** Stop serving others once the rate of all paths together does not grow by it. A window of 400 KB beyond what is acknowledged is simpler, and deadline-4000 has its figures.
- **Test:** `NarrowedUplink.*`, expected to fail.
