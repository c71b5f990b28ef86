# bridge-2702: a template could fall back below the lent tip

- **Found by:** A model tester, [once](../trials-0.6.0.md), with two blocks in a row and a node that took 4.5 s for each.
- **How it showed:** A call that had waited 4 s for the second tip got the node's template, which was below the one that had been lent for the first. The test then showed 21 kinds of fall in one run, and 24 with a restart.
- **Causes, and their fixes:**

  | Cause | Fix |
  |---|---|
  | A call waited 4 s, and a loan lasts 5. That also hit callers with other terms, a second bridge and a restarted one. | With instant templates a call waits 5 s, whether or not this bridge has lent anything. |
  | The second tip's 5 s ran from its announcement, so it was called off 0.6 s after it had been lent. | They run from when a node has its parent. |
  | A bridge that had just started passed calls on before it had heard the relays. | They wait until it is `fresh`, for 2 s at most. |
  | Found by reading: a refusal of the second tip ended the wait for the first. | The loan is awaited again. |
  | Found by reading: a node's template trails its tip, and was not checked if the tip came at the end of the 5 s. Nor were `getblockcount` and its like. | All are checked, until 5 s after the node has the tip. |

- **Wrong guess:** That calls need only wait while a loan stands. A bridge cannot know what another has lent.
- **Left, by design:** A loan is withdrawn after 5 s, and nodes that fail can leave only a lower tip. The notices never fell.
- **Tests:** `Cases.work_falls_below_lent_tip`, which failed in both forms before, and four of `Templates.*`.
