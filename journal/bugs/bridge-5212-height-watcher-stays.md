# bridge-5212: public-pool can stay on a withdrawn template for 60 s (open)

- **Found by:** a model tester, by reading public-pool at 96a9202. It asks for work only when `blocks` of `getmininginfo` is greater than ever before, and otherwise each 60 s.
- **How it showed:** A script that asks in that way was still on a lent block 7 s after its node had refused it. public-pool itself was not run.
- **Cause:** A withdrawal lowers the height, and a valid block at the lent height does not raise it. The bridge has the node's template ready, and the software does not ask.
- **No true answer makes it ask.** Only a greater height would, and that would be false.
- **Not chosen:** To lend no `getmininginfo`. That ends the fault, and with it public-pool's whole gain, which the manual promises too: the node's time to validate, at every block. The fault costs up to 60 s, and needs a relay that calls a block with real work valid which the node refuses. A template that is withdrawn from a slow node is on a valid block, and does no harm.
- **Left to try:** To lend that call only once two relays have validated the block, so that one liar is not enough.
- **Test:** `Cases.height_watcher_stays_on_withdrawn_template`, marked as expected to fail.
