# hidden-18: a pool with a gap stays `stale` while one address gets no large datagram

**Found by** a model tester.

**How it showed.** A pool told a gap while its hidden line was down. The line came back with a small MTU. The pool turned `stale` and stayed so, though its public
address had a whole path and lacked nothing. It passed with a whole line, and with 6f7cb8e.

**Cause.** The fix of hidden-16. A gap counted as sought while an address that hears a relay still lacked it. This address heard the relays' short answers and got no
headers, so it could neither fetch the blocks nor give them up.

**Fix.** An address does not count for that while its own diagnosis is `small_datagrams_only`. The pool is `stale` for the few seconds that this takes to show.

**Test.** `HiddenGaps.AnAddressThatGetsNoLargeDatagram*`, which failed before.
