# hidden-5300: the pool's key left by the hidden line

- **Found by:** a model tester.
- **How it showed:** With no `--bind`, and IPv6 only on the hidden line, the bridge took a second address of that line for a public one. It showed its key there, sent 500 KB from there in a hijack, and never said `exposed`.
- **Cause:** Only whole addresses were compared, and a line has many.
- **Fix:** [A line is an interface](../hidden-lines.md). No address of a hidden line is chosen, and `--bind` may name none.
- **Wrong guess:** That `--bind` could simply be demanded. That stops pools whose lines are plainly apart.
- **Cost:** With no `--bind`, the bridge refuses to start while a hidden address is absent, or shares the only interface.
- **Test:** `Cases.pools_key_leaves_by_hidden_line`, also with an IPv4 hidden address, and with the other address named.
