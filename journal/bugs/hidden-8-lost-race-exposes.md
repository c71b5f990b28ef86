# hidden-8: with an external validator, every lost race exposes the hidden address

**Open.** Rank 2. **Found by** a model tester.

**How it shows.** The pool's block comes second. Both relays have it whole, and answer the public address `deferred`, since their
nodes do not validate a loser (bridge-12). After 7 s it leaves from the hidden address, which can get no other answer.

**Cause.** `Handover` hears only that a block was delivered, not by whose word. One lying neighbour may say that, so it only puts the handover off.

**Not tried yet.** Telling it when two relays have themselves said that they have these bytes.

**Test.** `Cases.validator_loser_exposes_hidden`, expected to fail.
