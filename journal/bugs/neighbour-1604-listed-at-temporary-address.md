# neighbour-1604: a volunteer asked to be listed at its temporary IPv6 address

- **Found by:** a model tester, from other projects' bug reports.
- **How it showed:** With `--serve '[::]:8405'` on a host with privacy addresses, no relay listed the port, although the firewall let it in at the lasting address.
- **Cause:** A server is listed at the address from which it asks, and the kernel prefers a temporary one.
- **Fix:** A client that serves prefers its lasting address. Other clients keep their privacy addresses.
- **Test:** `Cases.serving_port_listed_at_temporary_address`, which failed before.
