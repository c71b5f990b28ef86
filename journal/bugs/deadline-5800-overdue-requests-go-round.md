# deadline-5800: overdue requests go round the relays, and an overload takes long to end

**Found by** `Crowds.SmoothedAt300Percent`, which did not recover within its 110 s at 4c49a390. It is one part of [deadline-7](deadline-7-load-below-capacity.md). **Fixed.**

**Cause.** A block that newer ones have overtaken waits long at every relay. But a poll's answer tells of the queue for the newest block, so some other relay always seemed
to have a short one. A move had to gain 1 s at most, and queues were many seconds long. So overdue requests moved without end, and lost their places each time.
Each move costs three datagrams, and a request whose withdrawal is late or lost is served too.

**Fix.** Once a download has moved four times and is over 5 s old, a move must gain half of the time that the download had taken when that request was made.

`tessera-sim --crowd --port smoothed --load 3 --patience 110 --seed 9`, in virtual time, with counters added for the run:

| A move must gain | Requests and withdrawals | Moves from a promise | Data for no standing request | Recovery |
|---|---|---|---|---|
| 0.2 s more each time, up to 1 s | 145,000 | 32,900 | 187,000 | None in 110 s |
| After four moves, half of the time taken | 100,000 | 11,500 | 69,000 | 89.8 s |
| After four moves, twice the time taken | 101,000 | 11,500 | 65,000 | 95.0 s |
| Twice as much each time, up to 8 s | 100,000 | 11,600 | 72,000 | 94.4 s |

The fix is the second, for overdue downloads only. Seeds 9, 10, 11 and 101 recover after 89.7, 90.0, 90.3 and 94.9 s. Goodput while the load lasts stays at 53 to 55%, since few blocks are overdue by then.

**Wrong guess:** that the port's rate had been cut too far. The ports passed about 93% of the packets that they could.
An earlier trial of the last row gained only a second, but at a load of 1.5, whose backlog is short.

**Cost.** A relay that lies about its queue can hold a request of such a download for about half of the time already taken. No download changes in its first 5 s.

**Tests.** `Downloading.AnOverdueRequestStopsGoingRoundQueuesThatPollsCallShort` (49 withdrawals without the fix, and at most 4 with it), and `Crowds.SmoothedAt300Percent`.
