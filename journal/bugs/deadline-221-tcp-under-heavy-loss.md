# deadline-221: over TCP, heavy loss makes blocks late

- **Found by:** The soak. It is partly open.
- **How it showed:** With a fifth of the packets lost each way, 1.6 MB took 14 s. Of 20 blocks of 1 MB, 19 were late.
- **Cause:** `ss` showed the sender in a timeout nearly all the time, of 200 ms and ever twice as long, with about 50 KB between two.
- **Fix:** Both ends ask for timeouts that do not double at first, and that start from 20 ms, which Linux allows from 6.15 on. A client whose connection still stalls opens seven more to that server. On a short path, 36 such blocks took 0.3 to 3.8 s.
- **Cost:** Such a client takes eight of a volunteer's places, until 2 s after its download. Each block opens them anew.
- **Open:** With the shorter timeout left out, as on an older kernel, 12 blocks took 1.2 to 6.1 s, and two were late. With it, one of 14 runs of five blocks had a late one. A request waits 1.5 s for a connection that has stalled. Long paths were not measured, and through a proxy no more connections are opened.
- **Test:** `Cases.tcp_loss_makes_blocks_late --milder`, at whose loss five of six runs were late before, and `Stalls.*`. The case at a fifth passed ten later runs, and keeps its mark.

A model tester showed that the further connections stayed at a named server that had died, while another worked. Four of nine such runs had blocks of 8 to 12 s. They now end with the connection that they help, and 24 such blocks took 3.7 s at most. No test has that.
