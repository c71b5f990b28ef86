# client-902: `submit` went on offering blocks that it had called saved

- **Found by:** CI, in which `regained_blocks_were_pruned` failed once on a crowded machine.
- **How it showed:** 3,000 blocks went to two relays, of which one retains 100. With the relays paused at random for up to 1.7 s, four runs of five stood still for 20 to 50 s, where the timeout is 60.
- **Cause:** A relay that prunes can drop a block before its receipt is heard. `submit` then counts it as saved by the receipts around it, but left its submission running. Hundreds of those stood ahead of the blocks that mattered, which repeat their offers the more rarely the more wait ahead. So one lost offer cost most of a minute.
- **Fix:** Such a block is withdrawn.
- **Wrong guess:** That the machine was only slow. Eight runs on three cores took up to 126 s, but none stood still.
- **Test:** `Cases.submit_repeats_saved_blocks`, in which release 0.5.0 still offered 227 blocks.
