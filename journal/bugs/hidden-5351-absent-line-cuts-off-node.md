# hidden-5351: an absent hidden line cut the bridge off from its node

- **Found by:** a model tester.
- **How it showed:** The node was behind a router on a private link. The bridge dialled it by the public line, and blamed the node. So it did with a node on the hidden line's own network.
- **Cause:** While a hidden address had not been seen, any route with a gateway might be its line's.
- **Fix:** Only a route for the whole Internet is suspected. A node on the hidden line's own network is refused at the start, and is not dialled by another line.
- **Cost:** While the hidden address is absent, a narrower route by its line is followed. A node that is given by a name is not refused at the start, and only fails to connect.
- **Test:** `Cases.absent_hidden_line_cuts_off_node`, also with `--on-the-line`.
