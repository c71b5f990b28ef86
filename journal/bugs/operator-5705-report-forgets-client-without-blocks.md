# operator-5705: `report` counted 32 of a stuck client's misses, and none once it stopped

- **Found by:** a model tester of the operator's tools.
- **How it showed:** A node that was heard got none of 100 blocks. `late` was 32, and 0 after the node was stopped.
- **Cause:** The blocks above a client's tip were added only to the copy that a command gets, and only the newest 32. They were stored only if the client later reported them.
- **Fix:** The copy has all of them. They are stored once no report of them can count: when the census forgets the client, be it stopped, crashed or replaced, and when a block is summed into its hour. A client that returns is not counted for them again.
- **Options:** Storing a miss as soon as it is due would record every wait as 5 to 11 s, also for a client that gets the block ten minutes later.
- **Cost:** A command compares each overdue client with each of up to 2,880 blocks.
- **Left:** Of a burst of over 32 blocks that came in time, a client reports only 32. `p2_percent` is then too low beside a late client.
- **Test:** `Cases.report_forgets_client_without_blocks`, `Blocks.AStuckClientsMissesCountOnceHoweverItEnds`, `Blocks.AStuckClientsMissesOutlastTheBlocksThatAreKeptWhole`.
