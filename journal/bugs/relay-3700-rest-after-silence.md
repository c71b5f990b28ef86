# relay-3700: an emptied relay filled its thin link, and then rested because nobody answered

- **Found by:** `Cases.ready_before_older_headers` in CI, once. `status --wait 40` ran out.
- **How it showed:** On the case's link of 1 Mbit/s a relay was ready after 23 to 28 s, though its headers fill that for 8.6 s. In 5 of 100 starts it took 23 s, and not 5, to get as far as its first block.
- **Cause:** Three, each shown by a capture.
  1. The header reader filled the shaper's queue, which both directions share, so a round trip took up to 1.7 s. The kernel's shaper passes each reply whole, 240 ms after the last. So the spacing showed no rate, and each pause looked like a timeout. Of 1.9 MB of headers, 1.0 were needed.
  2. The peer's record of 430 KB came twice over, because its fetch repeated itself after 500 ms.
  3. A question for the snapshot has 1.5 s on each path. When both ran out, the relay rested for 3 s and four times as long as it had tried: 15 s. The answer came a second into that.
- **Fix:**
  1. The reader times each reply's first page. Its window shrinks while replies queue for over 200 ms, and without a gap it waits for that queue.
  2. The record's fetch backs off when a piece comes twice.
  3. Only a fetch that a peer has answered earns a rest.
- **Cost:** A long read is up to 30% slower on some lossy or bloated lines, as the second table shows. On such a thin link the record now ends after the relay is ready. So if both of only two relays are emptied in quick turn, the overview's history is lost; readiness never waited for that.
- **Wrong guess:** That the new transport had brought it. `Line` plays no part, and the rest is as old as the snapshots. [deadline-900](deadline-900-headers-behind-a-queue.md) had seen the first two causes, but its model split the replies, and it missed the third.
- **Tried:**
  - The window's rule alone, or the longer wait alone. The first row of the second table then had 2.29 and 2.20.
  - Waiting for the queue beside a gap too. Lines with a short queue were up to 30% slower.
  - A backoff of the record by its windows' times. A repeat moves a window's end, so behind a queue none ever ended. It would also have slowed lossy paths.
- **Left:** Until it has the snapshot, the relay still reads headers from the genesis block and asks about pruned blocks. That keeps the link full for about 5 s.
- **Tests:** `HeadersOnAShapedLine.DoSoIfItPassesWholeReplies`, `Blocks.ARecordIsNotAskedForTwiceBehindAQueue` and `Cases.lost_questions_delay_snapshot`, which all failed before.

| The case, in real time, five to eight copies on three cores | Before | After |
|---|---|---|
| Until ready | 23.3 to 28.4 s, in 16 | 13.5 to 17.2 s, in 12 |
| The same, with the third fix and an early form of the second | | 21.0 to 25.0 s, in 8 |
| Until it has the tip, in 100 starts | 4.1 to 6.6 s, but five of 23 to 24 s | 3.8 to 9.5 s |

| The reader alone, in virtual time: rate, queue, round trip | Times the line's own time, before | After |
|---|---|---|
| 1 Mbit/s, 0.86 s, 20 ms; whole replies, one queue for both ways | 2.63 | 0.99 |
| The same, with the replies split | 1.66 | 1.05 |
| 1 Mbit/s, 0.3 s, 20 ms | 1.30 | 1.42 |
| 0.3 Mbit/s, 2 s, 20 ms | 1.65 | 1.41 |
| 5 Mbit/s, 1 s, 300 ms | 1.54 | 1.35 |
| 20 Mbit/s, 1 s, 200 ms | 1.40 | 1.67 |
| The same, with 10% loss each way; the mean of ten seeds | 12.7 | 16.2 |
| 20 Mbit/s, 0.1 s, 40 ms, 5% loss; likewise | 2.95 | 2.95 |
| 100 Mbit/s, 0.1 s, 200 ms | 4.53 | 4.53 |
