# client-541: `submit --state` showed a volunteer what its pool keeps from it

- **Found by:** a model tester.
- **How it showed:** With no `--key`, it spoke to a pool's neighbour from the second `--bind` address. It also dialled listed servers beside a bridge with `--relays-only`.
- **Cause:** It took the running client's addresses, but of its rules only that on the proxy.
- **Fix:** A client marks all three rules in its state directory, and `submit` obeys them, also once that client has stopped.
- **Missed at first:** From another user's stopped client it still took the stored neighbours, as named ones. A model tester showed that (`--stopped`).
- **Cost:** Two empty files, `one-address` and `relays-only`. A block whose only way is the forbidden one is not saved, as at the bridge.
- **What is left:** A stopped client's addresses are not stored, so `submit` then needs its `--bind`. With none it chooses its family anew.
- **Test:** `Cases.submit_shows_pools_second_address`, also with `--relays-only`. Both failed before.
