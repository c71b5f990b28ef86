# The server for pool software

## Problem

Real callers were refused or slowed: batches, header lines that end in a bare line feed, `Expect`, and a
password that is sent only after a challenge. An 8 MB body of `[` took the bridge to 600 MB, and 64
connections could each hold 8 MB before the password was looked at.

## HTTP

Beast refuses bare line feeds. Another server library would have meant a second event loop, so the head
alone, 8 KiB at most, is rewritten before Beast sees it. A refused body is read and thrown away, since
closing with bytes unread resets the connection: Python's `urllib` sends 3 MB before it looks for the 401.

Bodies share one budget. Refusing new requests at the limit would let idle uploads keep a pool's block
out, so the quietest connection is closed instead. With five hostile 8 MB bodies, then 63 unfinished
uploads and 800 idle connections, the peak was 91 MB, and each block sent meanwhile was saved within 50 ms.

## JSON, on the block's way

For a 1.5 MB block, the best of nine runs of each step alone:

| Step | Before | Now |
|---|---|---|
| nlohmann's parser over 3 MB of text | 13.4 ms | It is given the body with the block's text cut out. |
| Hexadecimal to bytes | 19.4 ms with Boost; libsodium took 8.0 ms | A table |

From the request's first byte to the answer, for a 1.5 MB block with a wrong merkle root, which passes
every step but the relays: 72 ms (55 to 88) in 0.1.0, and 11 ms (7 to 26) now. These are medians of 15
calls by turns, from Python, at a load average near 120.

Depth and count are checked in one pass before the parser, which skips strings with `memchr`. The
library's callback was not used, as it rescans an array at the end of each object in it.

## Passing calls on

Passing everything on with the node's cookie would give the node's wallet to any local user, since
`--rpc` on loopback needs no password. Demanding a password would break setups that work today. So without
one, a fixed list of calls gets the cookie, and the rest carry the caller's own credentials. Each call is
written anew, so that a repeated `method` key cannot be read one way here and another at the node.

The pool's block goes to the node before any relay has judged it. ckpool talks to one server, so a pool
that is cut off from the relays would otherwise lose its block.
