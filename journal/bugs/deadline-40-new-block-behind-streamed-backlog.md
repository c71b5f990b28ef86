# deadline-40: on a slow and far stream, a new block waits behind a backlog

**Found by** `Cases.tcp_long_download/NEW_AT=11/--tor`.

**How it showed.** A client fetches history by TCP at 1 Mbit/s and a round trip of 600 ms. A new block of 30 KB then takes so long that
the client says `stale` until it is in, and in some runs over 5 s. With no new block it stays `fresh`, and so it does with one at 4 Mbit/s nearby.

**Cause.** Proofs overtake bulk, but bulk keeps its order. By UDP a client that asks for too much loses the excess, and slows down. A stream
keeps it all, so each of the new block's requests waits behind up to 2 s of old blocks, and more at the start.
Requests that time out there are served twice, up to half of the bytes, so even a block just after the download may wait.

**Tried.** Asking a stream for no more of a backlog than its round trip and 300 ms: one run in four still lapsed, against one in two. Serving
requests by turns in the stream would not help, since a backlog's requests are as small as the new block's.

**Wrong guess.** That it is enough for a new block to pass old ones in the server's queue. With only that, five runs of six lapsed: the window lets 1.8 s of bytes
into the proxies, where nothing passes, and a block pays that wait in each of its round trips.

**Fix.** A server marks what it sends of blocks below its tip. The stream sends that last, and in a smaller window: a second's bytes or the least window, and not their sum.
With both, eight runs of eight held, with the new block at 3 to 13 s. The download takes 18 to 20 s as before.

**Test.** That case, and `Streams.ANewBlockPassesHistory`.
