# bridge-5210: a cut-off node got no transactions if the spare had them

- **Found by:** a model tester, with real bcoins.
- **How it showed:** The first node was cut off and the spare was not. The first got 0 of 40, and went on making the pool's templates, which were empty.
- **Cause:** What any node had announced was left out for all. A node that is only a peer had a second obstacle: the judging node refuses what it has.
- **Fix:** A forecast's transaction that has been read from a node, with the same witnesses, is offered to all without a trial.
- **Not chosen:** A record for each node of what it has announced. It would save only the announcements.
- **Cost:** A node is told of the forecast's transactions that it has itself, at 36 bytes each.
- **Test:** `Cases.cut_off_node_starves_beside_spare`, also with `PEER_ONLY=1`. Both failed before.
