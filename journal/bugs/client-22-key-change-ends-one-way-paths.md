# client-22: a key change takes a running node's one-way paths

**Found by** a model tester. After the four steps a node stayed `fresh`, but in the next hijack it got no block.

**Cause.** A voucher is void once the relay drops the key that made it. The client asked again only for a new ticket *id*,
and a renewal keeps the id.

**Fix.** It also asks when the ticket's epoch changes, and after a contact's first announcement, since a client can have a
signed edition before the relay does. The second rule has no test of its own.

**Cost.** One more request for each path and key change.

**Test.** `Cases.key_change_ends_one_way_paths`.
