# neighbour-1: bytes that no relay stood for were passed down, stored or carried

**Found by** two model testers.

**How it showed.** A server passed down junk from a download that a rogue had described. Before `witness_time`, a rogue made clients store a
block without its witnesses, by describing it or by offering it to a server, and kept a server from carrying the true one.

**Cause.** The hash was taken for the bytes in five places: `Stock::bytes`, the end of a download, `adopt_own_block`, `Uploads` and `Offers`.

**Fix.** `neighbours::Bodies` knows which descriptions a relay stands for. Only their segments are passed down early. A block with two
possible bodies is taken, from a download or from the client's own uploads, only if it has the size that a relay gave. One that no relay
has described is taken if it descends from such a block with witnesses, or is a bare ancestor of a bare one. For any other, `SizeQuestions`
gets a relay's signed word on its size, through any chain of servers. A refused download stands still instead of ending, so that it cancels no
true one. A server keeps both bodies of an offered hash and carries them by turns, and `Submitter` has one under way at a time.

**Wrong guess.** The first fix went by heights, and took a body with witnesses wherever no bare one had been seen, since only tips were signed. A rogue
could then add a nonce to an ancestor: the client stored 252 bytes for a block of 216. It also brought neighbour-7.

**Cost.** Two new message types, and a round trip to a relay for the first such block of a catch-up. Behind a server or relays of an earlier
release, such a block waits until the client has another way. The two blocks from which a client
reasons are kept in its state, since it would else wait for all that it has missed in any restart. Chains whose `witness_time` is 0 have none.

**Tests.** `tests/cases/`: `server_passes_down_unsigned_bytes`, `neighbour_strips_witnesses`, `server_adopts_stripped_block`,
`stripped_offer_blocks_server`, and `neighbour_adds_nonce_to_ancestor`, which failed until sizes were signed.
`cut_off_across_activation --restart --control --unanswered` needs what the state keeps.
