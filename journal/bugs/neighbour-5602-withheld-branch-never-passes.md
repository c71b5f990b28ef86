# neighbour-5602: a winning branch never got through a volunteer to external validators

- **Found by:** A model tester, in a random fault run on real processes.
- **How it showed:** The relays got the first 7 to 9 blocks of a branch of 21, and no more. The volunteer fetched 182 bodies in 200 s. The relays and all clients stayed on the chain with less work.
- **Cause:** Relays withhold a side block until its branch overtakes, so it is offered on, the lowest first. The volunteer fetched a block again 3 s after it had handed it on, and these took its three places from the blocks that had never come.
- **Fix:** A block that was handed on is not fetched again while its offerer has one that has never come, and is being fetched or waits for a place. That ends, so a block that the relays have lost is still fetched again. Nor does an unfinished upload lose its place to its descendants while the offerer delivers others.
- **The first try** held the old blocks back only for those that had never had a place. On a slow line 3 of 10 runs still failed. A trace showed an upload that got no byte for 3 s beside two others, and lost its place. Its descendants were then deferred, and fetched twice.
- **Seen on the way:** An uploader credits a path with two copies of a block. Three blocks that were fetched a third time took 17 s in place of 4, probably for that reason.
- **Not chosen:** To let signed withholdings renew the 3 s. A long run repeats its offers more rarely than that, and liars could sign for a block that they threw away.
- **Measured:** 13 blocks of 900 KB over 5 Mbit/s, which take the line 20 s, came in 33 to 34 s with 16 to 18 bodies fetched, in ten runs at once on three cores. Before, three runs of three lacked it after 90 s.
- **Test:** `Cases.withheld_branch_never_passes_volunteer`. Since deadline-5603 is mended, only its variant `WAY=udp` is slow enough to show this.
