#!/usr/bin/python3
"""A pool's block must reach its bridge over a path with an MTU of 1,280, although a firewall drops
the ICMP messages that say so. The bridge's ports for nodes and for ZeroMQ must ask for segments
that fit such a path too. With --control ICMP passes, and only the block counts.
"""
import socket
import subprocess

from kit import chain
from kit.arrivals import two_relays
from kit.bridges import credentials, start_bridge
from kit.harness import CONTROL, DIR, rpc_body, sh, verdict
from kit.homes import home, on
from kit.neighbours import padded

two_relays()
router, host = home()
sh("ip route add 192.168.1.0/24 via 10.9.0.2 && ip addr add 10.7.0.5/32 dev lo")
on(router, "ip route add 10.7.0.5/32 via 10.9.0.1 mtu 1280")
if not CONTROL:
    on(
        router,
        "nft 'add chain ip r own { type filter hook output priority 0; };"
        " add rule ip r own icmp type destination-unreachable drop'",
    )
ports = "--rpc", "10.7.0.5:8404", "--listen", "10.7.0.5:8403", "--zmq", "tcp://10.7.0.5:8407"
start_bridge(*ports, "--rpc-credentials", credentials())

(DIR / "call").write_text(rpc_body(padded(chain.GENESIS, 300_000).raw))
call = "curl", "-sm", "10", "-u", "x:secret", "--data-binary", f"@{DIR}/call", "10.7.0.5:8404"
answer = subprocess.run([*host, *call], capture_output=True, text=True).stdout
segments = [
    socket.create_connection(("10.7.0.5", port)).getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
    for port in (8403, 8407)
]
verdict(
    '"result":null' in answer.replace(" ", "") and (CONTROL or max(segments) <= 1280 - 60),
    f"submitblock gave {answer!r}, and the other ports take segments of {segments} bytes",
)
