# client-181: a slow proxy with a limit on connections never got the client connected

**Found by** a model tester.

**Cause.** The refusal of a further attempt discarded the first, which was about to succeed.

**Fix.** Only the oldest attempt can fail a tunnel.

**Test.** `Cases.slow_proxy_with_limit_never_connects`.
