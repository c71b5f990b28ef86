# deadline-200: loss was taken for congestion

**Found by** a model tester. **Fixed** for UDP.

**How it showed.** With 40% loss each way, 1.5 MB took from 2 to over 25 s, and later blocks were slower.

**Causes.**

1. A reply that lost over 35% lowered the link's rate, down to a 256th, although the loss did not fall. A backlog did the same from 20%.
2. Each lost request cost a token of the send budget that no answer gave back. The client was soon down to one request in 400 ms.

**Fix.** A full queue or a shaper passes the start of a reply, so what is lost among its first four datagrams is the path's own loss. Only loss beyond that lowers the rate.
A useful reply from a relay with no queue also pays for the requests that such a line must have lost.

With the first fix alone, the worst of six blocks took 4.2 s at 40% and 6.8 s at 47%, in the simulator. With both it took 1.0 and 3.3 s. On real processes at 40%, 18 deliveries took 0.7 to 2.7 s.

**Cost.** A client whose line loses over a fifth may send up to four more datagrams for each useful reply.

**Not tried.** By TCP, where 20% loss made a block take 14 s.

**Test.** `HeavyLoss.*`.
