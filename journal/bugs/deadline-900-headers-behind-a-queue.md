# deadline-900: headers that wait in a long queue are asked for again

- **State:** Closed for the reader. It still shares such a line with the record.
- **Found by:** CI, in which `ready_before_older_headers` failed once on a crowded machine.
- **How it shows:** On a link of 1 Mbit/s with a queue of 0.86 s, a relay needs 24 to 27 s for 12,000 headers, which fill it for 8.6 s. The case allows 40.
- **Cause:** The link is full throughout. In one capture it carried 1.65 MB of headers, of which 1.05 were needed, and 0.9 MB of the peer's record and news. The reader made 125 requests for 38 replies. Its timeout is at most 0.7 s, which is shorter than the queue, and each repeat lengthens that.
- **Fix:** No timeout while any page comes, in a read that has 1,500 headers or more to go. That mends a reader that has its line to itself, as the table shows. In the real case the queue is also full of the record, and then no page comes. The two need one order on the line, which is step 2 of [the plan](../line.md).
- **Tried:** The same for every read. A new client on a thin and far line then had its tip late (`NoCheckpoint.*`). From 3,000 headers on, the test's read took 1.64 times the line's time.
- **Test:** `HeadersOnAShapedLine.*`, which failed before. The table's last three rows are of the rule for every read.

| Line, queue; virtual time | Times the line's own time, before | After |
|---|---|---|
| 1 Mbit/s, 0.86 s | 5.75 | 1.17 |
| 1 Mbit/s, 0.3 s | 2.71 | 1.29 |
| 0.3 Mbit/s, 2 s | 4.16 | 1.38 |
| 5 Mbit/s, 0.1 s | 1.57 | 1.75 |
