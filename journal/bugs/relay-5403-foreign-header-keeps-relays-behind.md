# relay-5403: a header of a harder chain kept every relay behind

- **Found by:** a model tester, by reading.
- **How it showed:** One lying relay showed a recent header that was 256 times as hard as the chain's. The others stayed behind, and their clients `stale`, through further blocks. Bitcoin's headers are free to copy.
- **Cause:** A tip that no headers link was believed for as much work as it had itself.
- **Fix:** One that is over four times as hard as the relay's tip is believed for one such block. Under Bitcoin's rule of difficulty no retarget makes it, so it counts only if most peers are ahead.
- **Left:** Where validators judge difficulty, each new foreign header still costs one block's time of `stale`.
- **Tests:** `Cases.foreign_header_keeps_relays_behind`, which fails on 0.6.0, and `Lagging.NotByOnePeerWithTheHeaderOfAHarderChain`.
