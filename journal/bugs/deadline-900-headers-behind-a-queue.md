# deadline-900: headers that wait in a long queue are asked for again

- **State:** Open.
- **Found by:** CI, in which `ready_before_older_headers` failed once on a crowded machine.
- **How it shows:** On a link of 1 Mbit/s with a queue of 0.86 s, a relay needs 24 to 27 s for 12,000 headers, which fill it for 8.6 s. The case allows 40.
- **Cause:** The link is full throughout. In one capture it carried 1.65 MB of headers, of which 1.05 were needed, and 0.9 MB of the peer's record and news. The reader made 125 requests for 38 replies. Its timeout is at most 0.7 s, which is shorter than the queue, and each repeat lengthens that.
- **Tried:** [No timeout while any page comes](deadline-900-wait-while-pages-come.patch). It mends a reader that has its line to itself, as the table shows. The real case still took 25 s, since there the queue is full of the record, and no page comes. So it was not merged: the two need one order on the line.
- **Test:** `HeadersOnAShapedLine.*`, expected to fail.

| Line, queue; virtual time | Times the line's own time, today | With the patch |
|---|---|---|
| 1 Mbit/s, 0.86 s | 5.75 | 1.17 |
| 1 Mbit/s, 0.3 s | 2.71 | 1.29 |
| 0.3 Mbit/s, 2 s | 4.16 | 1.38 |
| 5 Mbit/s, 0.1 s | 1.57 | 1.75 |
