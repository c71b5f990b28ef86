# client-26: a ZeroMQ subscriber can fill the memory with one endless message

**Open.** Rank 2. **Found by** a model tester, trying to break the fix of client-23.

**How it shows.** A subscriber sends parts of 1,000 bytes that each say that more follow. The bridge grew by 244 MB in 20 s.

**Cause,** by reading. The library bounds a part and counts whole messages. It keeps an unfinished one without limit, and never shows it.

**Not tried yet.** Hanging up on a connection by the bytes that the kernel has received on it.

**Test.** `Cases.zmq_endless_message_fills_memory`, expected to fail.
