# client-5111: after a long absence the API forgot a reader's replaced top

- **Found by** a model tester, who tried faults from public bug reports.
- **How it showed:** A client with `--state` stopped on a block that lost its race, and returned 800 blocks later. The API answered 404 for the reader's top, and the example ended with exit code 1 at every start.
- **Cause:** The tree was replaced by the checkpoint's, and older headers brought back only the best chain. The file of headers also dropped side branches over 1,000 blocks deep.
- **Fix:** What a new tree lacks is [kept beside it](../one-header-tree.md), also across restarts. The file keeps a week of side branches, unless there are over 10,000 such headers.
- **Wrong guess:** That any header of the old tree could be stored. The genesis block does not obey the rules, and the file was then refused as of another chain. `Strays.TheyOutlastRestarts…` showed it.
- **Tests:** `Cases.api_forgets_replaced_top_after_downtime`, `Strays.*`.
