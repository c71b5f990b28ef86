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
- **Tests:** `validator_pruned_lying_peer`, also `--nonce`. Both failed before.

## One peer's word while the others are down

- **How it showed:** Beside a liar alone, a relay took a false nonce, since a body like those before it needed one vote (`validator_pruned_false_nonce --both`).
- **Fix:** The node is first asked from which height BIP 141 is in force (`getdeploymentinfo`), which proves the body with no vote. Only Bitcoin Core answers,
  and only a mock of it was tried. Otherwise one vote never counts while a peer on the roster has not answered. That holds for witnesses of spends too, which a
  block's miner can make before BIP 141. The relay waits, and its status says why.
- **Cost:** With bcoin or btcd, a relay that catches up on such a pruned block waits for a second holder, or for every peer. It does not if witnesses of spends are among the 16 blocks before.
- **Limit:** With such a node, a body that only one relay of the whole roster holds is believed. An honest holder and a liar give the same answers
  (`validator_pruned_only_holder --silent`), and to wait would stop a network of two for good after one lost disk. For the same reason witnesses of spends win a tie,
  which a liar can use only together with the block's miner. A true `witness_time` rules out both.
- **Tests:** `validator_pruned_false_nonce --both` and `validator_pruned_only_holder`, which failed before. `validator_pruned_lying_peer --down` asked for the very belief
  that the first forbids. It now asks that the relay waits, says why, and goes on when a second holder is back.
