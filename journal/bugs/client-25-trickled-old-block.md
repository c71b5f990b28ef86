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

## Larger scraps

With that fix the case still failed once in ten runs, and at the first try if each answer had 600, 700 or 1,150 bytes: after 45 s the client had
got no further than height 122.

**Cause.** The liar was judged by each download's motion, for which there are many excuses: four datagrams in a stride, a block's short last
piece, which counts as a delivery, or a wait for the link that the liar itself has slowed.
Besides, each description and denial was charged to the link's pace, at the rate that the liar had lowered. After 1,300 denied blocks, the downloads of
those that honest relays held stood still for 8 s. That fits the rare failure, which did not show again and so was not traced.

**Fix.** Each path keeps the share of the bytes asked that its last replies brought. An old block that only relays with a half or less have described
has no excuse, and the others are asked about it. Answers that have come hold requests up for 0.5 s at most.

**Cost.** If the only holder's path loses over half of the data for 10 s, its old blocks are told as a gap, and sought again later.

**Test.** `Cases.liar_blocks_catch_up` with `--trickle`, and with `BYTES=600` too. Both failed before their fixes.
