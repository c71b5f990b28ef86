# client-26: a ZeroMQ subscriber can fill the memory with one endless message

**Found by** a model tester, trying to break the fix of client-23.

**How it showed.** A subscriber sent parts of 1,000 bytes that each say that more follow. The bridge grew by 270 MB in 20 s.

**Cause.** The library bounds a part and counts whole messages. It keeps an unfinished one without limit, and never shows it.

**Fix.** Every 50 ms the kernel is asked what each connection has received. Beyond 2 MiB for all together, whoever has sent most
is disconnected. The bridge then grew by 3 MB.

**Cost.** Heartbeats cannot be told from parts, so one a second ends a connection after 2.7 days, by arithmetic. The kernel
counts nothing for an `ipc://` address, which only local users can reach.

**Test.** `Cases.zmq_endless_message_fills_memory`, which failed before.
