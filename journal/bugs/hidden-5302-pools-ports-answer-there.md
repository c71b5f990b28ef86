# hidden-5302: the pool's ports answered at the hidden address, and `--api` named it

- **Found by:** a model tester. A model that read the manual suspected `--api`.
- **How it showed:** With `--metrics 0.0.0.0:8406`, a stranger at the hidden address read how many blocks the pool had won. `/status` and the troubles in `/events` gave the address to anyone who reached `--api`. The metrics never had it.
- **Cause:** Only `--bind` was checked for a wildcard. `--api` passed on what was written for the operator.
- **Fix:** `--rpc`, `--listen`, `--metrics`, `--api` and `--zmq` are refused on a wildcard, and on any address of a hidden line. `--api` says `hidden-1`. The command `status` still shows the address, since only the client's user can ask it.
- **Wrong guess:** A filter on the listening socket would let a wildcard stay. But a port that is silent where all others answer with a reset marks the address too.
- **Cost:** A pool that opened a port by a wildcard must name an address.
- **Test:** `Cases.hidden_address_answers_on_pools_ports`.
