# neighbour-40: a server dropped blocks of a deep fork just after describing them

**Found by** seed 28 of `tessera-sim --pools`, when renewals moved onto polls. Rank 4.

**How it showed.** In a reorganisation of 105 blocks a server answered 231 requests with "uncached", for blocks that it had described 40 ms before.
Its neighbours had them a second later, after it had fetched them again.

**Cause.** Its stock held 128 blocks, which is one branch of the deepest fork. Neighbours fetch both.

**Fix.** It holds 256, in the same 64 MB. The server's burst fell from 964 datagrams beyond its rate to 743. The rest is a description and a reply for each block and neighbour,
which belongs to deadline-9.

**Wrong guess.** That the room for blocks fetched on order was too small. Doubling it changed nothing.

**Test.** That seed, in `Seeds.KeepEveryPromiseToPoolsWithHiddenAddresses`. Its bound is 700, and only a later change of timing brought the seed under that.
