# bridge-11: with a validator, a pruning node stopped recovery, and a deep fork crawled

- **Found by:** Model testers.
- **How it showed:** An emptied relay stayed silent at a block that its node had pruned. After the fix of bridge-7,
  so did one that was merely stopped for more blocks than its node keeps. A fork 200 deep took 54 s, and over 100 s
  on a busy machine.
- **Cause:** A hash from before `witness_time` has two bodies, and a node that has pruned the block cannot show
  which it judged. The quarantine dropped an inconclusive block over 100 below the tip, even on a branch that overtakes.
- **Fix:** If the node has the hash on its chain and no copy, the body counts that a relay has validated: a peer that
  describes or sends it as held, or this relay before its copy was damaged. A submitter's body, or one that a peer
  only forwards, waits, and the peer's takes its place. An inconclusive block is kept for two minutes, and for as long
  as it leads to the best header. Showing a block to the node again goes behind all other work, since the ends of
  a long branch would otherwise keep its first block from being asked about. The fork took 9 s in one run on a busy machine.
- **Cost:** If no relay has such a block and every node has pruned it, nobody is left to say, and it is withheld.
- **Tests:** `validator_pruned_node`, `validator_pruned_after_short_stop` and `validator_deep_reorg_crawls`, which were
  expected to fail before. The second with `--stripped` gives the relay the wrong body first.
  `Chain.ARelaysWordSettlesOnlyWhichBodyIsTheValidOne`.

## One peer's word

- **How it showed:** That fix believed the first peer. In `validator_pruned_lying_peer` a relay served 295 bytes of a block of 440.
- **Fix:** `BodyVotes` asks every peer for its description, and takes the body that most hold. One vote is enough only if all other
  peers say that they lack the block, or for a body with witnesses of spends, which cannot be made up.
- **Wrong guess:** That votes alone would do. A model tester stopped all saving with an ordinary empty block and one relay of three
  down. BIP 141 stays in force, so a body with witnesses now needs no vote if one of its last 16 ancestors has witnesses of spends
  (`Chain.AnAncestorWithWitnessesSettlesThatABlockHasItsOwn`). One vote is enough for a body like the last with a commitment, or
  with witnesses if there is none (`validator_pruned_lying_peer --down`).
- **Wrong guess:** That an ancestor's nonce proves as much. A model tester showed that one false nonce then beat the honest votes on every later
  block (`validator_pruned_false_nonce`). Nor does a peer now count as down in a relay's first 2 s.
- **Cost:** A block waits while the votes tie. One that is unlike those before it also waits while one peer holds it and another is down.
- **Still open:** If only one relay holds the block, there is nobody else to ask, and it is believed. So is a liar with the usual
  kind of body while every honest holder is down, at a block with a commitment after 16 without, or the first under BIP 141.
  `validator_pruned_false_nonce --both` is expected to fail. Waiting for those peers closes it, and stops all saving meanwhile.
- **Tests:** `validator_pruned_lying_peer`, also `--nonce`. Both failed before.
