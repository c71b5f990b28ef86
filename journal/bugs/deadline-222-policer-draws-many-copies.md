# deadline-222: a client behind a policer drew many copies

- **Found by:** A model tester. It is closed: see the end.
- **How it showed:** At 20 Mbit/s with a burst of ten datagrams, the relays sent 13 copies of each block. With a burst of three, 900 KB took 8 s.
- **Cause:** The link was timed by the datagrams that pass at the wire's speed. Loss could shrink a request only by lowering the rate, and never below four datagrams.
- **Fix:** `transfer::Bucket` tells a token bucket from chance by where in each reply the losses lie. It then limits the rate and the size of a request apart. The relays now send 1.9 to 3.0 copies, and the blocks took at most 1.4 and 4.2 s.
- **Wrong guess:** The first version laid one relay's full port to the client's link, which then sent the other relays hundreds of tiny requests (`Crowds.AnEntryThatDropsPackets*`). So a change of supplier lifts the limits until two have been cut, and requests stay near 120 a second.
- **Cost:** A burst of ten datagrams so carries about 10 Mbit/s at most. In the simulator a backlog of five blocks of 1.5 MB takes 11 s there, against 13 s before. A supplier that cuts the ends off its replies can hold a client's link to 4 Mbit/s meanwhile.
- **Open:** The first block after a quiet minute still draws about four copies, since all of it is asked for before a loss is known. Trying the second supplier at a bounded rate saved little, and an upload of that crowd test was then late, so it was not kept.
- **Also tried:** A surplus of 1.1 in place of 1.25, a growth of 1.2 in place of 1.5, and a third less doubt before a cut. Each saved under 1%. Behind the story's shaper the three blocks draw 1.05, 4.15 and 1.09 copies, and none of these changes the second.
- **Test:** `BehindABucket.*`, which failed before. Its bound of two copies behind a shaper is expected to fail, at 2.1. `Cases.policer_draws_many_copies` keeps its mark, since 7 of 10 runs went over its bound of three copies, with up to 3.8. No block took over 1.4 s.
- **Closed by** [the one controller](../line.md), which replaced `Bucket` and remembers a ceiling for ten minutes. The case draws 2.0 copies in every run, and has lost its mark. The late backlog has another cause, and is [deadline-2800](deadline-2800-small-bursts.md).
