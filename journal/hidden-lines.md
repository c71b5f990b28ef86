# What may use a hidden line

**Problem.** Three leaks ([hidden-5300](bugs/hidden-5300-key-leaves-by-hidden-line.md), [5301](bugs/hidden-5301-public-traffic-takes-hidden-line.md), [5302](bugs/hidden-5302-pools-ports-answer-there.md)) had one cause.
The program kept *addresses* apart, in one check of its UDP sockets. But a stranger sees a *line*, the host's routes choose that, and a bridge has five listening ports and four kinds of outgoing connection besides.

## Options

These were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Tell the operator to keep the routes apart | DHCP adds a spare default route by itself, and nothing shows until a cable is pulled. |
| Watch the routes, and stop sending when one leads to the hidden line | What is sent between the change and its notice leaks, and TCP repeats segments without asking. |
| `IP_UNICAST_IF` | It can be changed on an open socket. But for IPv6 with a source address it is only a preference. |
| A network namespace, or a firewall rule | Sound, but the bridge runs without privileges. |
| **`SO_BINDTOIFINDEX` on every socket** | The kernel enforces it in both directions, and since Linux 5.7 it needs no privilege. |

## The rule

`net::HiddenLines` has it. A hidden line is the interface that has the hidden address. That address is tied to it. Anything else takes the interface of its present route, or its own address's if that route is a hidden line's.
A public UDP port has a socket on each other interface (`runner::UdpPort`), since one socket for all [lost every other link](bugs/hidden-5350-public-port-had-one-interface.md).

- **By the route, and not always by the address,** since a host that speaks BGP has its address on the loopback interface, and a far node may lie behind a VPN.
- **A tie cannot be changed** without privileges, and PPP makes its interface anew at each connection. So the UDP sockets are reviewed each second, and made anew on the same port. Until then they send nothing.
- **TCP is guarded for the whole process.** Every connection begins in `ConnectRace`, or at one of three acceptors, and none of those knows the runner.
- **One interface for both** is allowed only with one router, which then keeps the lines apart, as it did before. With two routers the tie cannot tell them apart, so that is refused.

## What it does not cover

- Other programs: the node, hooks, and the C library's name look-ups.
- The kernel's own answers to a call at the public address, such as the first segment of a handshake. They take the hidden line if the host's routes say so.
- A TCP connection whose two directions use different interfaces [fails](bugs/hidden-5357-connection-needs-one-interface.md).
- `submit` and `status` without `--state`, which know of no hidden address.
