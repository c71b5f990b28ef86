# deadline-221: over TCP, heavy loss makes blocks late

- **Found by:** The soak. It is open.
- **How it showed:** With a fifth of the packets lost, 1.6 MB took 14 s.
- **Cause:** Not traced. The kernel's TCP takes each loss for congestion, and a block comes over at most a few connections.
- **Fix:** None has been tried.
- **Test:** `Cases.tcp_loss_makes_blocks_late`, which is expected to fail.
