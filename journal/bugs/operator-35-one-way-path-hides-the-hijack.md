# operator-35: a one-way path hid the hijack from `status`

**Fixed. Found by** a model tester's case, which had passed at 6f7cb8e.

**How it showed.** A pool's datagrams to the relays were dropped. `tessera-client status` showed each path as in use and just answered, with no reason and no `address` trouble.

**Cause.** Pools now keep a one-way path beside their chain, and an answer to a carried poll counted as one on the path itself.

**Fix.** A relay that answers only through a carrier has the reason `no_answer`, and is not `reachable` in the JSON or the metrics. Its path names the carrier, and does not count against the `address` trouble.

**Test.** `tests/cases/one_way_path_hides_the_hijack.py`, which failed before.
