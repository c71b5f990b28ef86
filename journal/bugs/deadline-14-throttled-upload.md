# deadline-14: a throttled path holds an upload beside a sound one

**Partly open.** Rank 3. **Found by** a model that read the promises: P1 had this as an exception.

**How it showed.** The path to the nearest relay carries two fifths of a 3 or 5 Mbit/s uplink. A block of 1.5 MB missed its 2 s plus the uplink's time.

**Cause.** A path kept the lease while it carried a third of the uplink's rate.

**Fix.** For the first 0.7 s of the uplink's time in a longer upload, it must carry three quarters.

**A wrong guess.** Asking that of the only path that works made a block late on 1 Mbit/s (`SwallowedUploads.*`). So another path must seem sound.

**Cost.** If all paths are as slow, those first bytes may go to waste.

**Test.** `ThrottledPath.*`, which failed before at 3 and 5 Mbit/s.

**An uplink that is slower than it seems** made each holder fall behind in turn, so that the relays shared it. Once all have had the lease, the one
that has got furthest now keeps it (`OverratedUplink.*`, which failed before). A holder may also be silent for up to 0.2 s longer, since behind a shaper
the lease was seen to move at each short pause. That is what a path that dies now costs more. With five real relays and a shaper of 3 Mbit/s
(bursts of 64 KB, 20 ms), 980 KB took 4.3 to 6.3 s before and 2.9 to 3.5 s after, where P1 allows 4.6.

**Open.** A path that is throttled only later is still kept at a third. The next relay would start from nothing, so a strict rule throughout would send
the block to each relay in turn wherever all paths are slow. `LateThrottle.*` is expected to fail.

No rule for the lease can mend that. Of an upload of 4 s, throttled to two fifths after 2.5 s, the rest ends at 6.25 s and a new start at 6.5 s, where P1 allows 6. Relays would have to share parts of a body.

**A shaper's burst** was taken for the rate, so that a relay asked for up to eight times the block. It now [finds the bucket](deadline-222-policer-draws-many-copies.md). And two relays could pass the lease
back and forth while a third never had it, so those that have not had it now go first. In the simulator the worst of 1 MB fell from 6.0 to 4.8 s, which at a round trip of 120 ms is still 0.1 s late.
`Cases.shaped_upload_is_late` still failed once in 13 runs for a model tester, which is not traced. It passed ten later runs, and keeps its mark.
