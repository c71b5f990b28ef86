# Hosts as they come

Each of these passed `check` in 0.1.0, and then did not work. No speed was measured for any of them.

**Wildcards.** A reply left from whichever address the route chose, and a stateful firewall dropped it.
Binding each of the host's addresses instead would miss those added later, and needs nine sockets for
each. So a path carries the address that was asked, at 16 bytes for each waiting request. The mesh indexed
its sockets by the roster's list, and so aborted when `mesh_listen` was shorter. It now gets the list
that was bound. `[::]` becomes two sockets, so that no logic has to know of a socket with two families.

**An address that the server lacks.** Refusing it in `check` would break the documented steps on any
cloud server, and `IP_FREEBIND` would start a relay that hears nothing. It takes the port on the wildcard.

**GSO.** The refusal belongs to a route, not to the host, so nothing is remembered: each train is tried,
and sent one by one if refused. That costs such a route one failed call for 54 datagrams.

**Framing.** The pacer counted 42 bytes where a port spends 66, so "99%" was 100.9% of a real port, and
102.5% over IPv6. The lab hid it, since `tbf` counts the same 42. Its `overhead` option is added once for a
whole train, so the lab lowers the rate by 24 in 1,266, and uses the option for small datagrams. With true
framing the cookies' 4% of the port admitted 29% fewer clients a second, and four tests of crowds failed.
The share is now written as what it always was, 5.6%.

**The log.** A non-blocking descriptor does not help with a file on a stalled disk, and changes the
pipe for whoever shares it. Ignoring SIGPIPE everywhere would keep `follow | head` running. One thread
with every signal blocked covers all cases. Capabilities belong to threads, so the supervisor logs nothing
until it has dropped them.

**The units** were run under systemd 252 in a container, from the package and by the manual's steps: port
443 behind the gate, a reload, a bridge with a pool's key, and a cookie file in another user's home, first
unreadable and then readable by group. That caught the manual's example, which gave `--metrics` the
bridge's own port. A mixed network caught the new `status` aborting on a relay of 0.1.0.
