# bridge-130: a bridge with no relay in reach claimed to have every block

**Fixed.** **Found by** a model tester.

**How it showed.** The relays kept 300 of 1,000 blocks, and a bridge on TCP told its node `NODE_NETWORK`.

**Cause.** Only a relay in direct reach could say where its blocks begin, and the bridge assumed block 1.

**Fix.** A serving client answers a survey with what it knows of the relays, in a field that its answer already had. An older one names its
tip there, which counts as no answer. The claim is unsigned, so the lowest counts, a relay's word replaces it, and it cannot deny the newest
288 blocks.

**Cost.** A lying neighbour can make a cut-off bridge disclaim old blocks, if no other neighbour knows.

**Test.** `Cases.tcp_bridge_has_false_service_bits`.
