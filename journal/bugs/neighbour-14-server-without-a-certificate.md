# neighbour-14: behind a serving client of 0.2.0, a newer client gets no tip

**Closed:** no such server is supported. Rank 2. **Found by** a model tester. Commit 9eb7dc3 has it too.

**How it shows.** The server first started on a chain of over 672 blocks. A new client that reaches only that server stays `stale`, and names a wrong reason.

**Cause,** by reading. That server keeps only its newest headers, and has no certificate. A newer client believes no other start, and the server
cannot give it the chain from the genesis. Nothing safe can be taken from it, so the changelog has servers upgraded first.

**Why no client can mend it.** Announcements of one tip by over half of the relays would be as good as a certificate. But that server keeps one signature for each
tip, and a receipt names no height or work. What is left is one relay's word, which P6 forbids.

**Test.** None. Its case could never pass, and is gone.
