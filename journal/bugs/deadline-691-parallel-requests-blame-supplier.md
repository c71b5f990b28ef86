# deadline-691: one pause put the only working supplier half a minute behind

**Found by** `Cases.useless_way_keeps_client_off_tcp`, with [neighbour-690](neighbour-690-lost-datagrams-slow-a-stream.md).

**How it showed.** A client got each new block by TCP, but went on asking for an earlier one by UDP, which brought nothing. It was still `stale` after 25 s.

**Cause.** The fix of deadline-415 ranks a supplier by the time for which it was asked in vain, and added that up over all requests. Newer blocks passed the small requests that stood at the slow server, and within about a second it was charged 30.8 s. Each dead path then had to be tried for as long.

**Fix.** At a neighbour, each moment counts once.

**Tried and dropped.** The same at relays. In `tessera-sim --crowd hijack-end --port true`, seeds 18 to 33, goodput fell from 89 to 92% to 88 to 93%, half a point on average, and `Crowds.PortsStayUsefulAfterAHijack` failed. So a relay can still be charged several times its pause. No case is known in which that makes a block late.

**Tests.** `Downloading.RequestsThatStandSideBySideCountOnceAgainstANeighbour`.
