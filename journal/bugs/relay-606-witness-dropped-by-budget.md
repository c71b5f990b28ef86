# relay-606: a busy client's witness was dropped, so an emptied relay announced less

- **Found by:** `tessera-sim --pools --seed 1300012137`, at 367ff618.
- **How it showed:** A relay lost its disk, and only clients had seen its last announcement. A serving client heard its silence twice and sent no witness, which broke P4.
- **Cause:** The client was offering a block, which had used up its budget of questions. A regular poll leaves without a token, for the witness's sake, but the witness itself needed one.
- **Wrong guess:** That the client had the announcement only from a neighbour.
- **Fix:** A witness is an answer, and no question. There is at most one for each of the client's own polls.
- **Test:** `Budgeting.AWitnessNeedsNoToken`, which failed before.
