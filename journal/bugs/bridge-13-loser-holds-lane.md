# bridge-13: a withheld race loser held its node's next block back

- **Found by:** A model tester.
- **How it showed:** Through neighbours, the next block left after 54 s.
- **Cause:** All of a node's blocks waited in one lane.
- **Fix:** A block that builds on a known one starts a new lane. It then left at once.
- **Cost:** None.
- **Tests:** `validator_loser_blocks_lane`.
