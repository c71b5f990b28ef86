# client-5401: blocks that came after their `gap` were never connected

- **Found by:** a model that read the promises.
- **How it showed:** An ordered stream told a gap, and a relay with those blocks turned up. All 400 blocks came, and the reader had 193. Only a restart with `--after` connected them.
- **Cause:** The stream only ever looked above its top block, and was not told that a gap had shrunk.
- **Fix:** Once no more late blocks are sought, the stream disconnects down to the lowest gap of which a block is at hand, and connects again. It finds that gap from its own chain and the client's record, so a kill in between loses nothing.
- **Cost:** The reader sees a reorganisation as deep as the gap lies. The stream remembers 4,096 blocks, so a deeper gap still needs `--after`.
- **Tests:** `Cases.late_blocks_stay_unconnected`, which fails on 0.6.0, `Ordered.BlocksThatComeAfterTheirGapAreConnected` and `Ordered.AGapForWantOfAFile*`.
