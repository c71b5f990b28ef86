# neighbour-38: after a deep fork, a new client behind a server had no tip for 12 s

**Found by** `Cases.shorter_branch_server_fetches_for_ever --small`, in one run on a busy machine.

**How it showed.** A client that started behind a server, 2 s after a fork 349 deep, missed two tips.

**Cause.** The server had itself started from a checkpoint, so only its certificate could give the client a root. The fork had voided that, and a
server sought another in one review of 12. The case passed when that review happened to come soon, and load can shift it.

**Fix.** A server that has no certificate on the chain of its tip asks in every review. It also drops one of a lost branch as soon as its tip has as much
work, where it had waited until it owed no block.

**Wrong guess.** That the record of deliveries or the new rules for giving up had brought it. Six plain runs each passed before and after those. With the fork
put off by 0 to 11 s, 4 of 12 runs failed on 6f7cb8e, and 4 of 12 on a4d81382.

**After.** None of those 12 fails, and the slowest first tip takes 0.6 s where it took over 12.

**Cost.** While no certificate can be had, each server asks one holder about once a second: 33 bytes, and 193 back.

**Test.** `Anchors.AServingClientSoonReplacesTheCertificateOfALostBranch`.
