# hidden-3: a block that was already out exposed the hidden address

**Found by** model testers.

**How it showed.** A block had come to the hidden address and was the tip. Pool software then submitted it,
and 3 s later it was offered from that address. A restart forgot that an address was exposed.

**Cause.** A submission counted only what arrived after it had begun. The exposure was kept in memory.

**Fix.** A submission starts from what the hidden clients have: a block that has come to one, or is on its tip's chain, is
out. The number of blocks that have left from an address is kept in `hidden/ADDRESS/exposed` below `--state`,
so the trouble is told again after a restart, and that address is used before one that is still hidden.

**Wrong guess.** The first fix counted what the public address had had, too. A model tester showed that this loses a block
whose only relay then dies, since no hidden client has it to offer (`Cases.hidden_keeps_block_that_came_to_public`).

A model tester also found that a block which the hidden address had heard of, and needed over 3 s to fetch, exposed it when the pool's node had
it first. Announcements that came there in the 7 s before a submission now count like later ones.

**Tests.** `Hidden.NorDoesAnothersThatItHasHeardOfAndIsStillFetching`, `Cases.hidden_exposed_by_known_block`, `Cases.hidden_exposure_outlasts_restart`.
