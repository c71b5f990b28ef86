# bridge-1603: a node's dead first address added 2 s to every block

- **Found by:** a model tester, from other projects' bug reports.
- **How it showed:** A validator's name had an IPv6 address at which a firewall dropped the port. Each empty block was saved after 2.03 s. A pool's new work was as late if its node closed each connection.
- **Cause:** There were two diallers. The one for nodes tried the addresses in turn, and forgot which had worked.
- **Fix:** `net::ConnectRace` is the only one. It waits on one descriptor, so it serves both a thread and an Asio loop. A name's addresses begin with the one that last connected.
- **Gain,** real time: the race alone leaves a quarter of a second, as in the first block (0.37 s). With the memory, later blocks take 0.04 s.
- **Left:** A model tester saw the first block take 0.9 s behind three dead addresses, and 3.1 s behind twelve. If the live address goes dark within 4 s of a call, one block waits 5 s on the open connection.
- **Test:** `Cases.dead_first_address_delays_blocks`, which failed before.
