# client-178: a way that brought no blocks kept a client from the listed servers

**Found by** a model tester.

**How it showed.** Behind a line that drops large datagrams, or a volunteer that had sent its day's
share, the client stayed `stale`.

**Cause.** Any answer of a relay counted as a way.

**Fix.** `tcp::Supply` judges the way by the bytes and blocks that it brings, and by whether the
client's own get out. The client leaves the servers only once the other way has brought a block.

**Cost.** The first block on such a line waits 2.5 s before a server is dialled. One of 500 KB took
3.3 to 4.3 s on loopback. A client that is `stale` for another reason, or whose block takes over 4
s, now dials too.

**Tests.** `Supplies.*`, `Cases.useless_way_keeps_client_off_tcp`,
`Cases.narrow_uplink_keeps_block_off_tcp`.
