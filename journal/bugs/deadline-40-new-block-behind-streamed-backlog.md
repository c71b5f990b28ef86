# deadline-40: on a slow and far stream, a new block waits behind a backlog

**Found by** `Cases.tcp_long_download/NEW_AT=11/--tor`. It is open.

**How it shows.** A client fetches history by TCP at 1 Mbit/s and a round trip of 600 ms. A new block of 30 KB then takes so long that
the client says `stale` until it is in, and in some runs over 5 s. With no new block it stays `fresh`, and so it does with one at 4 Mbit/s nearby.

**Cause.** Proofs overtake bulk, but bulk keeps its order. By UDP a client that asks for too much loses the excess, and slows down. A stream
keeps it all, so each of the new block's requests waits behind up to 2 s of old blocks, and more at the start.
Requests that time out there are served twice, up to half of the bytes, so even a block just after the download may wait.

**Tried.** Asking a stream for no more of a backlog than its round trip and 300 ms: one run in four still lapsed, against one in two. Serving
requests by turns in the stream would not help, since a backlog's requests are as small as the new block's.

**A fix** must let the server see that a stream is full, so that old requests wait in its own queue, where a new tip can pass them.
