# client-25: a relay that trickled old blocks kept a returning client `stale`

**Found by** reading the code, and then shown on real processes beside a stand-in relay.

**How it showed.** A client was away for 1,500 blocks, of which the two honest relays keep the last 200 or so. The third described
every block, and answered each request with one byte. After 45 s the client was `stale`, had told no `gap`, and lacked
most of the blocks.

**Causes.** Any new byte counted as progress. And the liar's requests took the link's window and pace, as did those that the honest
relays denied. Other downloads waited for that, which excused the liar.

**Fix.** Progress is four datagrams in 1.4 s. While a backlog is fetched, a source that brings next to nothing is asked for two
datagrams at a time, outside the window, and its losses are not the link's. A denied request gives its time back.

**A wrong guess.** Ignoring a doubted source's scraps did not help, since each new download believed it afresh.

**Cost.** The only holder of an old block is given up if it sends under 27 kbit/s; the block is sought again later, as any gap is.
A liar that really delivers faster than that is waited for.

**Test.** `Cases.liar_blocks_catch_up` with `--trickle`, which failed before.

**Still open.** With the fix it failed once in ten runs, beside other tests: after 45 s the client had 47 blocks, no `gap`, and was `stale`. That is not traced,
and the case is marked as expected to fail again.
