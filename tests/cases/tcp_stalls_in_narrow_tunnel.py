#!/usr/bin/python3
"""A client by TCP must get blocks over a path that passes packets of 1,280 bytes (P2). Its path
has a tunnel with that MTU, and a firewall drops the ICMP messages that say so. With --up the
tunnel has an MTU of 1,200 towards the server, and the host submits a block. With --control ICMP
passes.
"""
# Variant: --up
import sys

from kit.arrivals import full_blocks, settled, two_relays
from kit.harness import CONTROL, DIR, ROSTER, output, sh, start, verdict
from kit.homes import home, on
from kit.neighbours import padded
from kit.tcp import PORT, block_udp, volunteer

UP = "--up" in sys.argv
two_relays()
volunteer("volunteer", "10.7.0.1")
router, host = home()
sh("ip route add 192.168.1.0/24 via 10.9.0.2")
narrow = "10.7.0.1/32 via 10.9.0.1 mtu 1200" if UP else "192.168.1.2/32 dev lan mtu 1280"
on(router, f"ip route add {narrow}")
block_udp("192.168.1.2")
if not CONTROL:
    on(
        router,
        "nft 'add chain ip r own { type filter hook output priority 0; };"
        " add rule ip r own icmp type destination-unreachable drop'",
    )

server = "--neighbour", f"tcp://10.7.0.1:{PORT}"
node, tip = settled(*server, before=host)
if UP:
    (DIR / "large").write_bytes(padded(tip, 1_500_000).raw)
    words = "submit", "--roster", ROSTER, "--timeout", 10, *server, DIR / "large"
    verdict(start("submit", "tessera-client", *words, before=host).wait() == 0, output("submit"))
took = full_blocks(node, tip, 2, pause=0)
verdict(max(took) < 5, f"blocks of 1.5 MB took {took} s; the client said {node.states}")
