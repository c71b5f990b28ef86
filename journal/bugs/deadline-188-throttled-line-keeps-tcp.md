# deadline-188: a TCP connection stays on a throttled line

**Open. Found by** a model tester.

**How it shows.** A node has two lines and only a TCP server. With the first line throttled to
400 kbit/s, 900 KB take 20 s or more, although the second is sound. By UDP it moves.

**Cause.** `Tunnels::advance` dials again only beside a connection that is wholly silent.

**Why it is open.** No fix was tried. To move whenever a block is slow would keep a client with two
slow lines reconnecting, so the lines' rates would have to be compared.

**Test.** `Cases.throttled_line_keeps_tcp`, expected to fail.
