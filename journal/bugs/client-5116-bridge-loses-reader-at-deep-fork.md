# client-5116: a bridge's API cannot lead a reader over a fork below its old root

- **State:** Open. **Found by** a model tester, who tried to break the fix of [client-5111](client-5111-api-forgets-replaced-top.md).
- **How it shows:** A bridge starts at height 1,000, from a checkpoint at 863, and is stopped. A branch from 830 wins and grows by 800. After the restart the reader's top gets 404, and no `disconnect`. The 404's advice, to undo the block and name its parent, is right.
  `follow`, and a bridge that was not stopped, lead the reader on.
- **Cause:** The stray headers end at the old root, and so never meet the new chain. `follow` gets the rest by its [search for the fork](client-5105-deep-reorg-skips-blocks.md). A bridge drops its record at each start, so it never searches.
- **Next step:** Store the strays' heights, let `Runner::locate` start that search below the lowest, and answer *reading* until it has ended. This was not tried.
- **Test:** `Cases.bridges_api_loses_reader_at_deep_fork`, expected to fail.
