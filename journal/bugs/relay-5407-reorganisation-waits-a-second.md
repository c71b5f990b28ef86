# relay-5407: a reorganisation waited a second at each hop

- **Found by:** a model tester.
- **How it showed:** With bcoin as the validator, the last of eight relays in a chain had the better tip 3.2 s after a split healed, where P1 allows 3.
- **Cause:** The branch's first block waited for its retry, although a descendant had just made the node judge it.
- **Fix:** It is tried at once when its branch first overtakes.
- **Test:** `Cases.reorg_waits_a_second_at_each_hop`.
