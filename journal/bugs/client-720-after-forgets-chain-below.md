# client-720: after one `--after`, a shallow reorganisation ends the ordered stream

- **State:** Fixed.
- **Found by:** a model tester.
- **How it showed:** A reader was restored from a backup whose top had lost a race, with one restart in between. A reorganisation of three blocks then gave exit 2, and so did each restart.
- **Cause:** `ToldBlocks::chain_up_to` stops at the first connected block, and the stream replaces its chain by that stub. It should keep the links below.
- **Fix:** It keeps the present chain's links up to that block.
- **Test:** `Cases.after_forgets_chain_below`, which failed 10 of 10 runs before, and passed 10 of 10 after.
