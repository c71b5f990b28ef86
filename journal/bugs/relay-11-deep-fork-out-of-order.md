# relay-11: a deep branch was not taken unless its blocks came parents first

**Found by** a model tester.

**How it showed.** `submit` without a key, with 151 blocks in the order of their hashes, saved none in 60 s,
though the relays had 150 of the bodies.

**Cause.** A header was counted toward its branch's work only when it was offered after its parent. Blocks
that waited in the quarantine were never looked at for that.

**Fix.** When a header is first counted, so are the quarantine's descendants of it, and a body is counted when
it arrives. The same files were saved in 4 s.

**Cost.** None.

**Tests.** `Cases.deep_fork_out_of_order`.
