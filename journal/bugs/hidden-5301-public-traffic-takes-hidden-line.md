# hidden-5301: public traffic took the hidden line

- **Found by:** a model tester. The other ways were found in looking for the same mistake.
- **How it showed:** The first line's link went down, and the hidden line had a spare default route. Polls and the block, 1.2 MB, left by the hidden line's NAT, and nothing said `exposed`.
  So did `submit`, connections to far nodes, and the streams of `--api` and `--zmq`. In turn the hidden address left by the public line once its own had no route.
- **Cause:** A socket that is bound to an address follows the host's routes.
- **Fix:** [Each socket is tied to an interface](../hidden-lines.md). The state's new file `hidden-addresses` tells `submit` which lines to keep off.
- **Cost:** Beside a hidden address, Linux 5.7, and one interface for each `--bind` at a time. Two routers on one interface are refused.
- **Test:** `Cases.public_traffic_takes_hidden_line` and `Cases.hidden_address_keeps_to_its_line`.
