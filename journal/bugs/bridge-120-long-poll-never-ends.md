# bridge-120: with several nodes, a long poll slept through new tips

**Fixed.** **Found by** two model testers apart.

**How it showed.** The first of two bcoins was killed, or the two took turns at being first, and the pool was three blocks behind 25 s
later. A poll also stayed at a spare that hung or was behind, after the first node had restarted.

**Cause.** The bridge left it to the node to end a poll, and bcoin wakes none unless it has itself made a template on its tip. A node that
had failed once was never tried again, and one known to be down was. `RpcNodes::choose` also read the clock in each comparison, so by the
code it could return null, which its callers dereferenced.

**Fix.** When the nodes' best tip changes, `CallRouter` asks for a template without the poll's id. The poll stays open beside that call, so
that an answer under way is not thrown away. A poll waits only at the node that made its id. A node that is down gets a call only while all
are, and loses it when another is up. The choice is made at one instant.

**Cost.** A node may make one more template for each poll and block. A poll that changes nodes ends once without a new tip.

**Test.** `Cases.long_poll_dies_at_second_bcoin`, `Cases.long_poll_stays_at_hung_spare` and `Cases.pool_is_told_of_nodes_tip`. The null was
not reproduced.
