# client-29: half a second of heavy loss can make a tip seconds late

**Open.** Rank 2. Brought by the fix of client-9. **Found by** a model tester, trying to break that fix.

**How it shows.** A line of 20 Mbit/s loses 90% for 0.5 s while a block of 1 MB comes. The tester's tips took 3.8 to
8.5 s from the end of the loss, probably with an earlier form of that fix. With the present one, six blocks on an even
line took at most 0.6 s. Behind a token bucket of 64 kB one of six took 4.1 s, and the client said `stale`.

**Cause,** by reading. A moment of loss looks like a shaper. Once a link has a ceiling, that can fall to 0.25 Mbit/s,
and then doubles only every 3 s.

**Tried.**

- A ceiling for old blocks alone, which also waited while a new one was asked for. Tips came within 0.8 s of the loss.
  But on a busy machine `Cases.catching_up_starves_new_tips` failed two runs of six, with tips of up to 9.8 s.
- No ceiling. Tips came within 0.5 s of the loss, and those of that case took up to 14 s.

With either, `Crowds.AHerdWithNeighboursKeepsEveryPromise` failed: one node sent a burst of 157 datagrams, and may send
150. Why was not traced.

**Not tried yet.** Keeping the ceiling above the 3 Mbit/s that a client needs.

**Test.** `Cases.moment_of_loss_slows_client`, marked as a known bug. It seldom shows it.
