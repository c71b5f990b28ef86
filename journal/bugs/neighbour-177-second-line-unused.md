# neighbour-177: a node spoke to neighbours only by its first line

**Found by** two model testers.

**How it showed.** With its first `--bind` address dead it stayed `stale`, although the second
reached its server, by UDP or TCP.

**Cause.** Sessions, dials, questions for neighbours and listings all took the first address of a
family.

**Fix.** While nothing comes, `Lines` greets each neighbour by the other lines. Relays are asked by
the first line that works. A dial races every pair of a line and one of the server's addresses. A
pool still shows only one address.

**Cost.** A node's only neighbour can learn its second address by withholding.

**Test.** `Cases.second_line_has_no_neighbours`.
