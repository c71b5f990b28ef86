# client-5451: `--after` skipped the late blocks of a gap

- **Found by:** a model tester, in the fix of [client-5401](client-5401-late-blocks-stay-unconnected.md).
- **How it showed:** A reader died amid the `disconnect` lines that precede late blocks, and named its top. The stream went on above it, and the reader had about 190 of 400 blocks.
- **Cause:** That block was the top twice, above the gap and above its blocks. The stream took a hash for one state of the reader, and chose the last.
- **Wrong guess:** Repeat the lines between the two, as for a height. A reader that has the late blocks, and stores only its top, would connect them twice. No lines suit both readers.
- **Fix:** The client cannot know, so it ends with exit code 2, changes nothing, and names the block from which both readers can go on.
- **Cost:** That also stops a reader which has taken all of those lines, and no newer block.
- **Open:** It sees this only in the lines that it keeps: the last burst and 1,024 before it. A reader further behind is still taken to have the late blocks. Mending that needs a field in the stored stream.
- **Tests:** `Cases.after_skips_late_blocks`, `Ordered.ABlockThatWasConnectedAgainOverAFilledGapNamesNoPlace`.
