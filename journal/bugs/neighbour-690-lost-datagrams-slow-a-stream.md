# neighbour-690: lost datagrams slowed the same client's stream

**Found by** `Cases.useless_way_keeps_client_off_tcp`, which failed CI once, and 5 of 192 runs on a busy machine.

**How it showed.** Behind a line that drops large datagrams, a client turned to a volunteer's TCP port, and got 90 to 600 KB/s from a cap of 200 Mbit/s. It was `stale` in up to 89 of 96 runs. With [deadline-691](deadline-691-parallel-requests-blame-supplier.md) it stayed so for over 15 s.

**Cause.** The client had asked the same volunteer by UDP first. The volunteer took the repeats for loss on its own uplink, cut its rate, and bound the client's whole network to that rate, its stream too.

**Fix.** `Uplink` keeps a network's loss by streams apart from its loss by datagrams. The client was then `stale` in 2 of 96 runs, and had the last block within 2 s in all.

**Wrong guesses.** That a trickle of short datagrams kept the tracker from asking the TCP server: it was asked every 700 ms. That small probes of a failing neighbour would avoid the cut: a trial changed little, and was dropped.

**Cost.** None known. A network that used only TCP was treated so already.

**Tests.** `Uplinks.LostDatagramsDoNotSlowTheSameNetworksStream`, and the case above, unchanged.
