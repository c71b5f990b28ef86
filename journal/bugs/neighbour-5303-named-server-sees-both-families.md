# neighbour-5303: a pool showed a named TCP server both of its addresses

- **Found by:** a model tester.
- **How it showed:** A server whose name has both families saw the pool by IPv6, after a restart by IPv4, and then by IPv6 again.
- **Cause:** The choice of one family was made only for listed servers.
- **Fix:** It is made for named ones too, and a named UDP neighbour's family binds them.
- **Cost:** A pool with no `--bind` reaches only those named servers that have the first family that works. If IPv4 is silently dropped, IPv6 is tried after 4 s.
- **Test:** `Cases.pool_shows_named_server_both_families`.
