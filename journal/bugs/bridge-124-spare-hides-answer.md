# bridge-124: a dead spare node hid the first node's answer

**Fixed.** **Found by** a model tester.

**How it showed.** bcoin answered `getblocktemplate` with an error. The caller got "Connection refused" from the dead spare, or nothing in
15 s from a hung one.

**Cause.** Any error counted as the node's failure, nodes that were down were tried, and the last attempt's answer was returned.

**Fix.** An error about the call's parameters is the answer. After any other, only nodes that are up are asked, and if none does better the
first node's own words are returned.

**Test.** `Cases.dead_spare_hides_nodes_answer`.
