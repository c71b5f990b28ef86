# neighbour-30: a server that had started lately fetched no block below its checkpoint

Rank 2. **Found by** a model tester.

**How it showed.** A follower that was stopped while it caught up, and a bridge whose node was 300 blocks behind, had only such a server. The
follower stayed `stale`, and the node got none of those blocks.

**Cause.** A server read older headers only when it was asked for them. These clients had the headers, and asked only for blocks, whose hashes
the server did not know.

**Fix.** A block that is still unknown a second after the first question about it makes the server read older headers too. That is bounded as
before: one week's, once. The first fix missed the root itself, as another model tester found.

**Test.** `Cases.new_server_lacks_old_headers`, also with `NODE_HAS=863`.
