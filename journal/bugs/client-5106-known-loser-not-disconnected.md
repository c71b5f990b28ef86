# client-5106: `--after` a known loser ended with exit code 2

- **Found by** a model tester's record of a run under faults.
- **How it showed:** A reader failed over to a spare follower, which had its top block's header and had never connected it. The spare printed no `disconnect`, and told the reader to undo the block by hand.
  A stream that had begun with `--after --from` ended so at every restart, once that block was replaced.
- **Cause:** Of a block that the stream had not told, it kept only the hash and the height.
- **Fix:** At each start the stream takes that block's ancestors from the stored headers, and puts them below it once it has lost. Until then a tie still keeps the reader on its branch.
- **Two more forms,** which a model tester found in that fix: the ancestors ended at the stored root, though a deeper fork had brought the rest; and a loser that was higher than the tip waited for the chain to be as high.
  The ancestors grow as the root's own come, and a block with a header is compared by its work.
- **Tests:** `Cases.after_stops_at_fork_below_root`, `Cases.after_longer_loser_hangs`, `Cases.after_known_loser_is_not_disconnected`, `Ordered.ANamedBlockWhoseHeaderIsStored…`.
