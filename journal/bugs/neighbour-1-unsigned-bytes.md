# neighbour-1: bytes that no relay stood for were passed down, stored or carried

**Found by** two model testers.

**How it showed.** A server passed down junk from a download that a rogue had described. Before `witness_time`, a rogue made clients store a
block without its witnesses, by describing it or by offering it to a server, and kept a server from carrying the true one.

**Cause.** The hash was taken for the bytes in five places: `Stock::bytes`, the end of a download, `adopt_own_block`, `Uploads` and `Offers`.

**Fix.** `neighbours::Bodies` knows which descriptions a relay stands for. Only their segments are passed down early. A block with two
possible bodies is taken, from a download or from the client's own uploads, only if it has the size that a relay gave. For one that no relay
has described, the height at which witnesses begin decides. A refused download stands still instead of ending, so that it cancels no
true one. A server keeps both bodies of an offered hash and carries them by turns, and `Submitter` has one under way at a time.

**Wrong guess.** Refusing every such block without a signed description would leave a cut-off client on regtest without any ancestor:
only tips are signed.

**Cost and limit.** Behind neighbours, a bare block with a commitment waits until a relay has described a bare one at or above it. A client that has
seen none takes an ancestor with an added nonce. Ending that takes a signed description of any block, which relays do not give.

**Tests.** `tests/cases/`: `server_passes_down_unsigned_bytes`, `neighbour_strips_witnesses`, `server_adopts_stripped_block`,
`stripped_offer_blocks_server`.

**Still open.** `neighbour_adds_nonce_to_ancestor` is expected to fail: the client stores 252 bytes for a block of 216.
In its control the true body is not taken within 20 s, which is the wait named above.
