# deadline-222: a client behind a policer draws many copies

- **Found by:** A model tester. It is open.
- **How it showed:** At 20 Mbit/s with a burst of ten datagrams, the relays sent 13 copies of each block. With a burst of three, 900 KB took 8 s. The round trip was near zero.
- **Cause:** By reading, the link is timed by the datagrams that pass at the wire's speed, and a reply is one burst.
- **Fix:** None has been tried.
- **Test:** `Cases.policer_draws_many_copies`, which is expected to fail.
