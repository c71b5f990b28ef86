# bridge-5206: a lent `getblockchaininfo` had fields of any age

- **Found by:** a model tester, with a real bcoin.
- **How it showed:** At height 462 it called segwit `defined`, as the node had at height 10.
- **Cause:** The caller's last answer was kept for good, and six fields were replaced.
- **Fix:** Only an answer about the lent tip's parent is moved on, and not one from a node that is catching up, or with soft forks at the edge of a period. Otherwise the node is asked. A template's model had no age either, and is now dropped after 144 blocks, in which a fork's vote could begin unseen.
- **Cost:** A caller that has not asked since the last block waits for the node's answer, and for the whole loan if the node is silent while it validates.
- **Test:** `Cases.lent_chain_info_is_stale`, which failed before; `Templates.OnlyAnAnswerAboutTheParent*` and `ThereIsNoneFromAModelThatIsAWholePeriodOld`.
