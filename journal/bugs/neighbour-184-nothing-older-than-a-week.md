# neighbour-184: a server gave no block that was over a week old

**Found by** a model tester.

**How it showed.** A node that was 20,900 blocks behind got none from a bridge that had only TCP.

**Cause.** A server read only a week of headers for others.

**Fix.** It reads back to the height that a neighbour asks for. A client that has the headers
already asks for them all the same when an old block is denied, since a hash tells no height.

**Cost.** Any neighbour can have a server hold all headers, which take 200 MB for each year of the
chain.

**Test.** `Cases.server_gives_nothing_older_than_a_week`.
