# bridge-34: a call on a reused connection took 40 ms longer

- **Found by:** A model tester, trying the fix of bridge-27, which brought it.
- **How it showed:** With a mock node that leaves Nagle's algorithm on and writes in parts of 16 KiB, an answer of 40 kB took 44 ms through the bridge. It had taken 4 ms
  (medians of 30 calls, in real time on a busy machine).
- **Cause:** On a new connection Linux acknowledges at once. On one that has carried calls it waits for something to send, while the node waits for that ACK.
- **Fix:** `TCP_QUICKACK` after each request. The same answer takes 0.9 ms.
- **Cost:** One system call and one packet for each call.
- **Test:** `node_answers_wait_for_ack` counts the kernel's delayed ACKs: 99 in 100 calls before, and none after.
