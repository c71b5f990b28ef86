# hidden-8: with an external validator, every lost race exposed the hidden address

**Found by** a model tester.

**How it showed.** The pool's block came second. Both relays had it whole, and answered the public address `deferred`, since their
nodes do not validate a loser (bridge-12). After 7 s it left from the hidden address, which could get no other answer.

**Cause.** `Handover` heard only that a block was delivered, not by whose word. One lying neighbour may say that, so it only put the handover off.

**Fix.** A block exposes no address once two relays have themselves said that they hold it on a side branch. Other reasons for `deferred` do not
count: two relays that lag would then keep a block from the others.

That left a pool which reaches fewer than two relays directly, and other blocks that no relay will save:

| Block | Fix |
|---|---|
| A withheld loser, behind a neighbour or with one relay in reach | A relay signs a `Withholding`, and passes on those of two peers. It goes down a chain as a receipt does. |
| One that all relays put off, as for a missing parent | It stays if each relay that the hidden address could reach has itself said that it needs no more of it. |
| A fork over 100 deep with too little work | It stays until its branch shows more work, by the hidden client's own headers. |

**Wrong guess.** That an address with a direct path reaches no other relays. A model tester showed that it does through its neighbours, and lost a block so
(`Hidden.ABlockThatTheRelaysInReachPutOff…`).

**A relay that is down** looks like one that only the hidden address's neighbours reach, so at first a block that all the others put off still exposed it. But if such a relay
could take the block, it would have the parent, and P2 would have brought that to the hidden address. So a relay that no other hears counts only if the address knows the parent.
Tests: `Hidden.NorDoesOneThatEveryRelayPutsOffButOneThatIsDown`, which failed before, and `Hidden.ABlockLeavesForARelayApartThatAloneHasItsParent`.

**Cost.** A new kind of statement in `SignedReceipt`. Older programs ignore it, and older serving clients do not pass it on.

**Test.** `Cases.validator_loser_exposes_hidden`, with its two variants, `Hidden.NorDoesOneThatEveryRelayPutsOff` and `Hidden.NorDoesADeepForkUntilItHasMoreWork`. All failed before.
