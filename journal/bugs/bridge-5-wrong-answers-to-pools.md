# bridge-5: `submitblock` and `status` misreported a pool's block

- **Found by:** A model tester.
- **How it showed:** A winning block was called rejected, a repeated one was given up early, and replaced ones
  stayed `won`.
- **Cause:** Any text of the node's was passed on as the result. A repeat kept the first call's deadline. An
  outcome was kept while the tip was below its height.
- **Fix:** Only a rejection of a block that no relay has validated is told as one. Each call renews the minute.
  Such an outcome is `undecided` again.
- **Cost:** None.
- **Tests:** `won_block_called_rejected`, `retried_block_given_up`, `shorter_branch_lost_block_stays_won`,
  `PoolCall.AnswersAsANodeDoes`.
