# relay-2: one sender kept all others' blocks out

**Found by** a model tester.

**How it showed.** 200 kbit/s of renewed offers kept a valid block out for over 30 s, one burst of wrong
bodies for 11 s, and 380 KB of offers held 950 MB.

**Cause.** Places, and the pacers for starts and wrong bodies, went to whoever came first. A new description
made a download young again, and was not counted. Debts had no cap. Receipts and their waiters were shared in
the same way, and pools' and peers' starts were not limited at all.

**Fix.** `places.h` makes whoever holds most give way, and counts each description and its sketch. The trial
belongs to the offerer, so nothing renews it. `ration.h` gives each ticket, host, network and header a part of
a reserve, and caps debts; starts, wrong bodies and receipts use it.

A first version broke `--neighbours --seed 439`: a pool whose bodies were blocked was asked for 32 blocks on
each path, and offered each down every path. So a silent offerer is asked for four, and a block that is put
off before its parent is `deferred`.

**Cost.** Pools' and peers' starts are limited to 1 GB a second each. A crowd in 16 networks, with real work
for each or with the very header, still competes as an equal.

**Tests.** `Cases.renewed_offers_shut_out_blocks` and its five variants, `bad_bodies_block_honest_node`,
`grown_offers_take_memory`; `Places.*`, `Rations.*`. With ten times the ports and headers, in one run each,
the valid block took 0.03 s at most, and the slow path grew by 42 MB for a node and 85 MB for a pool.
