# deadline-14: a throttled path holds an upload beside a sound one

**Partly open.** Rank 3. **Found by** a model that read the promises: P1 had this as an exception.

**How it showed.** The path to the nearest relay carries two fifths of a 3 or 5 Mbit/s uplink. A block of 1.5 MB missed its 2 s plus the uplink's time.

**Cause.** A path kept the lease while it carried a third of the uplink's rate.

**Fix.** For the first 0.7 s of the uplink's time in a longer upload, it must carry three quarters.

**A wrong guess.** Asking that of the only path that works made a block late on 1 Mbit/s (`SwallowedUploads.*`). So another path must seem sound.

**Cost.** If all paths are as slow, those first bytes may go to waste.

**Test.** `ThrottledPath.*`, which failed before at 3 and 5 Mbit/s.

**Open.** A path that is throttled only later is still kept at a third. The next relay would start from nothing, so a strict rule throughout would send
the block to each relay in turn wherever all paths are slow. `LateThrottle.*` is expected to fail.
