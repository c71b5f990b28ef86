# deadline-54: a client behind a proxy came back late after a silent cut

**Found by** a model tester, in the record of clients under faults.

**How it showed.** After cuts of 22 to 33 s between the proxy and the server, the client had the tip 5.7 to 12.5 s after the way had returned. Without a proxy it took 2.7 s at most.

**Cause.** The client waited 30 s for the proxy's answer to one attempt, since Tor can need that long. Meanwhile the proxy's kernel sent its SYN ever more rarely.

**Fix.** A further attempt begins every 4 s while the proxy has answered none, and the first to end decides. The test then takes under a second, and not 11.9 s.

**Rejected.** A shorter wait: no attempt would last long enough for an onion service.

**Test.** `Cases.proxy_slow_after_silent_cut`.
