# operator-7: wrong weights, lost output, a port in use, dropped comments

**Found by** model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A spare column `rank` gave pools shares of 17, 33 and 50%; `own24` gave 100, 0 and 0%. | The only unknown column was taken for the weights, before the check of spelling. | Only known names, now with `weight`, or `--weight` choose the weights. Without any, spare text is named and left out, and spare numbers are refused. | `Plan.GuessesNoWeights`, `Cases.plan_spare_column_as_weight` |
| `keygen`, `pubkey` and `roster unsigned` exited with 0 on a full disk. | Nobody looked at the last flush. | `run_program` does, for every program. | `Operator.BuildsARosterAndChecksItsSettings` |
| `check` passed a move to a port that another program held. | While the relay ran, any port in use counted as its own. | The status lists the addresses that it holds. | `SignedRoster.AMoveToATakenAddressChangesNothing` |
| `roster promote` and `roster move` dropped comments. | They erased whole lines. | The comments stay, on lines of their own. | `RosterEditor.KeepsTheCommentsOfLinesThatGo` |

**Cost.** A sheet whose weights are in a column of another name needs `--weight`; the error says so.
