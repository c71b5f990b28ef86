# hidden-5356: a block stayed at a bridge that had just been cut off

- **Found by:** a model tester.
- **How it showed:** The block came 1 s after the first bridge's last line failed. It got `"inconclusive"`, and the spare, which had a way, said `kept_in`.
- **Cause:** That answer has the status 200, which HAProxy does not repeat.
- **Fix:** The first call with a block gets 503 once the bridge has no route, if it has the header `X-Block` from `haproxy.cfg`. It does not wait for a hung node. HAProxy repeats it at the bridge that is fresh.
- **Cost:** If neither bridge has a way, `"inconclusive"` comes after two waits of 4 s.
- **Test:** `Cases.block_stays_at_bridge_just_cut_off`, also with `--hung`.
