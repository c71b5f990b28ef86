# deadline-188: a TCP connection stayed on a throttled line

- **Found by:** A model tester.
- **How it showed:** A node has two lines and only a TCP server. With the first line throttled to 400 kbit/s, 900 KB took 20 s or more.
- **Cause:** A tunnel dialled again only beside a connection that was wholly silent.
- **Fix:** `tcp::Lines` measures what a connection brings while a block is overdue. If that is less than a client needs, the connection moves to a line that has not been as slow for this block. The block now takes 2.1 to 3.3 s.
- **Wrong guess:** A line first counted as slow for ten minutes. A model tester showed a client that stayed on its thin backup meanwhile.
- **Test:** `Cases.throttled_line_keeps_tcp`, which failed before, and `Lines.*`.
