# relay-283: a refilled relay is ready before it has the headers below its snapshot

**Found by** a model tester.

**How it showed.** Two pruning relays on a link of 1 Mbit/s were emptied in turn, with `status --wait` after each. The
older headers ended on neither, and a client without a checkpoint got no tip in 20 s.

**Cause.** Readiness waits for the audit, but not for `OlderChain`'s fetch or its write.

**Fix.** Open, and none was tried. The file `older-headers` in the data directory shows that the headers have come.

**Test.** `Cases.ready_before_older_headers`, expected to fail.
