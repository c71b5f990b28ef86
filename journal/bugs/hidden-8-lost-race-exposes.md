# hidden-8: with an external validator, every lost race exposed the hidden address

**Found by** a model tester.

**How it showed.** The pool's block came second. Both relays had it whole, and answered the public address `deferred`, since their
nodes do not validate a loser (bridge-12). After 7 s it left from the hidden address, which could get no other answer.

**Cause.** `Handover` heard only that a block was delivered, not by whose word. One lying neighbour may say that, so it only put the handover off.

**Fix.** A block exposes no address once two relays have themselves said that they hold it on a side branch. Other reasons for `deferred` do not
count: two relays that lag would then keep a block from the others.

**Left.** No neighbour passes that word on, and one relay's may be a lie. So a pool that reaches fewer than two relays directly still uses its hidden address.

**Test.** `Cases.validator_loser_exposes_hidden`, which was expected to fail before.
