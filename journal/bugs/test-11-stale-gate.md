# test-11: a build embedded the gate of an earlier build

**Found by** a model tester, whose carried reports passed in virtual time and were dropped by real relays. Fixed.

**How it showed.** After a change to `gate/rules.h`, real relays still applied the old rule, and counted the datagrams as "unproven (gate)".
The new `gate.bpf.o` was not among the bytes of `tessera-relay`. So tests could pass, or a package be made, with a kernel filter that the source no longer had.

**Cause.** `gate.cpp` embeds the object with `.incbin`. Ninja compiled it again, but ccache hashes only what the preprocessor reads, and gave back the old result.

**Fix.** The build writes the object's digest into a header, which `gate.cpp` includes.

**Wrong guesses.** That the client lost its voucher, or the carrier its ration, when the pass ran out.

**Test.** `GateTest.AgreesWithXdpAndUserSpaceOnATableOfDatagrams` has a row for each rule, so a stale gate fails it. No test drives the cache itself.
