# ledger-1304: nothing said that an old verdict or a removed key was still believed

- **Found by:** A model tester, by reading.

In both, only the operator knows that the old word is bad. So the programs now say what they believe, where the operator acts.

| What was believed | Now | Test |
|---|---|---|
| `validated-*`, by a relay that was emptied because its node had judged wrongly | `check` and `status` name the file. `forget-verdicts` deletes it with the blocks. | `Cases.emptied_relay_believes_old_verdict` |
| A removed relay's key, by the clients of an unsigned roster | `check`, `roster remove` and `roster promote` say so. | `Cases.unsigned_roster_keeps_removed_key` |

**Weighed:** Dropping a note when the node no longer has its block. That loses saved blocks whenever a sound node syncs anew, and misses a node that
was mended in place.
