# hidden-405: in a hijack, a pool's block waited a minute behind foreign ones

- **Found by:** a model tester.
- **How it showed:** The node had others' blocks, and then the pool's. That got out after 55 to 116 s.
- **Cause:** The fix of hidden-6 holds a foreign block back until one of the pool's needs it. The pool's waited in the same lane for that block to be delivered.
- **Fix:** A lane that holds one of the pool's blocks does not wait for a foreign one.
- **Missed at first:** With `--node-rpc` alone, a round reads 101 blocks, so it never came to the pool's behind more foreign ones. A model tester showed that. It now reads the tip first, and claims them all if that is the pool's.
- **Test:** `Cases.own_block_waits_behind_foreign`, also with `--long`, `--rpc` and `--many`.
