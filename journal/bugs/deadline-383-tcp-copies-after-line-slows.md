# deadline-383: a TCP client draws copies after its line has slowed

- **Found by:** A model tester. It is open.
- **How it showed:** The line fell from 100 to 3.5 Mbit/s. The client then drew about 3.5 copies of each block, and blocks that came 3 s apart took 5 to 22 s. On a line that was slow from the start it was 1.1 copies and 3.7 s.
- **Cause:** Not traced. By reading, a neighbour's slow replies never lower the link's rate (`Link::on_slowed_train`), so requests time out while their replies wait in the stream.
- **Fix:** None has been tried.
- **Test:** `Cases.tcp_copies_after_line_slows`, which is expected to fail.

A model tester also showed it after a spell of 45% loss, on a line that is shaped to 4 or 5 Mbit/s. The further connections of deadline-221 then stay for two minutes, and half the blocks
of 1.5 MB took 9 to over 20 s. Before those, only the first block after the loss could be late. They were kept, since without them a loss of 20% makes blocks late on any line.
