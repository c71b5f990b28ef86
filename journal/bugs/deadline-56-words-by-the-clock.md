# deadline-56: old blocks came through a server at a third of the earlier pace

- **Found by:** `Cases.restart_leaves_cut_off_client_stale/--away/--late`, on a busy machine. It then failed in 3 runs of 8. No release had the fault.
- **How it showed:** A cut-off client that had missed 3,000 small blocks got 120 a second, in real time. Release 0.4.0 gave it 360.
- **Cause:** Each block needs a relay's signed word. The server asked for those every 100 ms, however soon the answer came, and the client's window held only a dozen blocks.
- **Fix:** An answer frees the next question. The pace is now 270 to 330 a second, and 12 runs of 12 passed with half of their time to spare.
- **Not chosen:** Filling each question with the blocks that follow would give 160 a second at most.
- **Cost:** A stranger can make a server ask 33 times a second, where it was 10. The relay's ration for signatures still bounds that.
