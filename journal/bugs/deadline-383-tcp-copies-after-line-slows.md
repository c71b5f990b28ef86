# deadline-383: a TCP client drew copies after its line had slowed

- **Found by:** A model tester.
- **How it showed:** The line fell from 100 to 3.5 Mbit/s. The client then drew about 3.5 copies of each block, which took up to 22 s. After a spell of 45% loss on a line shaped to 4 Mbit/s, it drew 3 to 12 copies.
- **Cause:** A stream loses nothing, so nothing told the lanes that they overrated it. Each push seemed to stall, the download asked beside it, and repeated what only waited in the stream. The further connections of deadline-221 stayed for two minutes, and each held back what was then asked of another.
- **Fix:** A slow push lowers its stream's measured rate, and lanes take no object that this rate cannot bring in time. A request is not repeated while its stream brings data, has no spare there, and about 0.5 s of them stand in a stream. Further connections end 2 s after their download.
- **Cost:** Under lasting loss, each block must open those again.
- **Test:** `Cases.tcp_copies_after_line_slows`, `Cases.tcp_helpers_jam_shaped_line`, `Downloading.NothingIsAskedTwiceOfAStream*` and `Inflows.ThatAStreamWasTooSlowFor*`.
- **Open:** Blocks that follow such a loss without a pause were still late in 2 of 14 runs, and in 1 of 10 more. That half of the second case is expected to fail.
