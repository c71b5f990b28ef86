#!/usr/bin/python3
"""Nothing but the hidden address's own datagrams leaves by its line, whatever the host's routes.
That line also has a spare default route, as DHCP gives it. The first line's link goes down, and the
pool finds a block, which it also gives to `submit`. The bridge has a far node to dial, and far
readers of `--api` and `--zmq`. The block must get out, and be told as `exposed`.

--preferred: the hidden line's default route is the better one from the start, and no link fails.
--control: there is no such route.
"""
# Variant: --preferred
import socket
import sys

from kit.bridges import relay_height
from kit.followers import padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, DIR, output, sh, until, verdict
from kit.hidden import PoolsHost, count_packets, exposed
from kit.pools import subscribe

PUBLIC, HIDDEN, FAR, PREFERRED = "10.9.0.2", "10.9.1.2", "10.8.0.1", "--preferred" in sys.argv

relays_for_other_hosts()
host = PoolsHost(100, 100)
leaked = count_packets(
    "iif v1 meta l4proto { tcp, udp } meta l4proto . ip saddr != " + f"{{ udp . {HIDDEN} }}"
)
host.sh("ip route del default && ip route add default via 10.9.0.1 metric 100")
if not CONTROL:
    host.sh(f"ip route add default via 10.9.1.1 metric {50 if PREFERRED else 200}")
node = socket.create_server((FAR, 8333))
node.settimeout(15)
flags = "--connect", f"{FAR}:8333", "--api", f"{PUBLIC}:8407", "--zmq", f"{PUBLIC}:8405"
host.bridge("--bind", PUBLIC, "--hidden-bind", HIDDEN, *flags)
link, (dialled_from, _) = node.accept()
if not PREFERRED:
    sh(f"ip route replace 10.9.0.0/24 dev v0 src {FAR}")
    reader = socket.create_connection((PUBLIC, 8407))
    reader.sendall(f"GET /events HTTP/1.1\r\nHost: {PUBLIC}\r\n\r\n".encode())
    assert b"200 OK" in reader.recv(1000)
    subscribe(8405, lambda *_: None, PUBLIC)
    link.close()
    host.sh("ip link set dev eth0 down")
    assert until(lambda: "route: hidden" in output("bridge"), 20)

(block,) = padded_chain(1, 500_000)
host.submit(block)
assert until(lambda: relay_height(0) == 1, 30) and until(lambda: block.hash in output("bridge"), 15)
(DIR / "block.raw").write_bytes(block.raw)
host.run("submit", "--state", DIR / "state", "--timeout", 2, DIR / "block.raw")
verdict(
    leaked() == 0 and dialled_from == PUBLIC and bool(exposed()) != PREFERRED,
    f"{leaked()} packets of the pool's took the hidden line, the node was dialled from"
    f" {dialled_from}, and told as exposed are {exposed()}",
)
