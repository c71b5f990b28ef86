# deadline-14: a throttled path holds an upload beside a sound one

**Open.** Rank 3. **Found by** a model that read the promises: P1 had this as an exception.

**How it shows.** The path to the nearest relay carries two fifths of a 3 or 5 Mbit/s uplink. A block of 1.5 MB misses its 2 s plus the uplink's time.

**Cause.** A path keeps the lease while it carries a third of the uplink's rate. No fix was tried.

**Test.** `ThrottledPath.*`, expected to fail.
