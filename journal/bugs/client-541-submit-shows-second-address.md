# client-541: `submit --state` showed a volunteer what its pool keeps from it

- **Found by:** a model tester.
- **How it showed:** With no `--key`, it spoke to a pool's neighbour from the second `--bind` address. It also dialled listed servers beside a bridge with `--relays-only`.
- **Cause:** It took the running client's addresses, but of its rules only that on the proxy.
- **Fix:** A client marks all three rules in its state directory, and `submit` obeys them, also once that client has stopped.
- **Missed at first:** From another user's stopped client it still took the stored neighbours, as named ones. A model tester showed that (`--stopped`).
- **Cost:** Two empty files, `one-address` and `relays-only`. A block whose only way is the forbidden one is not saved, as at the bridge.
- **Missed too:** A stopped client's `--bind` was not stored, so the host's routes chose the address. It is now in the file `addresses`. If a pool's host has none of them any more, `submit` exits with 2 until it is given `--bind`.
- **Test:** `Cases.submit_shows_pools_second_address`, also with `--relays-only` and with `--down`. All failed before.
