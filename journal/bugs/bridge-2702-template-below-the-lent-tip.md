# bridge-2702: a template can fall back below the lent tip

- **State:** Open.
- **Found by:** A model tester, [once](../trials-0.6.0.md), with two blocks in a row and a node that took 4.5 s for each.
- **How it shows:** A call that had waited 4 s for the second tip got the node's template, which was below the one that had been lent for the first. Both were outdated.
- **Test:** None yet.
