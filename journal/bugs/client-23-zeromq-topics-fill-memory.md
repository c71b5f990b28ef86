# client-23: one ZeroMQ subscriber can fill the memory

**Found by** a model tester: 20 MB of topics grew the bridge by some 600 MB, and a tip waited 1.3 s.

**Cause.** libzmq keeps a trie node for each byte of each topic, and built them inside the client's own send.

**Fix.** The socket is an XPUB on a thread of its own, which takes subscriptions as they come. Once 256 unusual topics are
held, whoever names another is disconnected. The same load then grew the bridge by 13 MB. Spread over 100 connections it still cost 541 MB, since what waits in the kernel is read after a hang-up. With a small receive buffer it cost 74 MB.

**Cost.** A thread, and one hand-over for each message. What libzmq has already read from a connection is still taken in
before it is freed, so very many connections at once cost more for a moment.

**Test.** `Cases.zmq_subscriptions_fill_memory`, also with `--many`.

**A second cause.** `Cases.zmq_subscriptions_fill_memory/--many` failed once on a busy machine, with 582 MB. Each poll took in a topic
from every subscriber, and only one was judged for each poll. All that wait are now judged first; six runs on two cores took 12 to 15 MB.
