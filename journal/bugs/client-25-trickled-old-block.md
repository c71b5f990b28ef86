# client-25: a relay that trickles old blocks keeps a returning client `stale`

**Open.** No fix was tried.

**Found by** reading the code, and then shown on real processes beside a stand-in relay.

**How it shows.** A client was away for 1,500 blocks, of which the two honest relays keep the last 200 or so. The third describes
every block, and answers each request with one byte. After 45 s the client was `stale`, had told no `gap`, and lacked
blocks 6 to 1,376 and 1,475 to 1,504, although the honest relays hold the latter.

**Cause**, by reading. A download that still receives bytes is not given up, however few they are.

**Test.** `Cases.liar_blocks_catch_up` with `--trickle`, expected to fail. Without the flag the liar sends nothing, and the case passes.
