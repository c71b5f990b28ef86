# deadline-340: a thin line that shuffles datagrams kept a new client from its tip

**Found by** the simulator's seed 960401682, with `--impostors`. It was a part of [deadline-9](deadline-9-rare-seeds.md).

**How it showed.** One of two relays lied, so there was no checkpoint. A new client 240 ms away on 1 Mbit/s needed 5.6 to 8.3 s for 1,200 headers, where P2 has 5.

**Cause.** A reply was always 24 pages at once, the line queued 11, and jitter decided which. To ask for one lost page brought 24 again.

**Fix.** A request can say how many pages it wants, and each gap is asked for by itself, all side by side. 16 runs of the story take 3.5 to 4.4 s.

**Wrong guess.** That released relays could not understand such a request. The count lies in the cursor's `skip`, at the height below. They pass over that height, and send 24 pages.

**Cost.** A released relay or server sends a whole reply for each gap. `GetChain` has no such count, and is asked as before.

**Test.** `NoCheckpoint.SoDoRepliesThatLosePagesAtRandom`, which was expected to fail.
