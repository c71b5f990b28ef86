# relay-5500: one datagram from a peer aborted a relay

- **Found by:** a model tester.
- **How it showed:** A peer sent a `Detour` that filled its datagram, for a relay that was down. Both honest slow paths aborted, 14 times each in 20 s, and no block moved.
- **Cause:** The relay passes such a message on as a `LongDetour`, which is one byte longer. Sealing asserted that a message fits, although its size was the sender's choice.
- **Fix:** `Channel::send` drops a message that does not fit a datagram, whatever its type. `wire::encoded_size` gives the size, and replaces four places that encoded a message only to measure it.
- **Not chosen:** A bound on detours alone, which would leave the next message that wraps foreign bytes to abort again.
- **Elsewhere (read):** Every other `Writer` that takes foreign bytes gets them with a checked size, from a statement of fixed fields, or into a buffer larger than any payload. Those are the riders' queue, carried datagrams, cut-through uploads, receipts, pages and the search for a twin.
- **Cost:** One comparison for each message. It was not timed.
- **Tests:** `Cases.long_detour_aborts_relays`, `Sealing.AMessageThatHasOutgrownADatagramIsDropped`.
