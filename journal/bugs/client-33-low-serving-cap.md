# client-33: behind a serving cap near 3 Mbit/s, a client paced itself to 0.8

**Found by** a model tester.

**How it showed.** A cut-off client behind `--serve-mbit 3` took 11 to 15 s for each block of 1.5 MB.

**Cause.** The server's pauses gave a low first measure of the link. Requests were then so small that each reply came in one
instant. Such a reply has no rate, and a neighbour's was ignored, so the measure never rose.

**Fix.** A whole train that comes at once counts as fast, as a relay's does. Blocks then took 4.3 to 4.7 s.

**Test.** `Cases.low_serving_cap_collapses`, which failed before. Its blocks have 1.2 MB, as the
larger ones leave a busy machine only 0.3 s.
