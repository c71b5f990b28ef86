#!/usr/bin/python3
"""A pool with no UDP must get blocks from a listed server, also if its name is slow to resolve.

Its host has routes in both families, and it has no --bind. The first two of its three name servers
are silent. With --control the same client has no --key.
"""
import socket
import threading
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, DIR, other_host, sh, state, until, verdict
from kit.neighbours import tip_of
from kit.tcp import PORT, follower, list_servers


def name_server(port):
    while True:
        query, asker = port.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_a = question[-3] == 1
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + bytes([10, 9, 0, 1]) if is_a else b""
        port.sendto(
            query[:2] + b"\x81\x80\0\1\0" + bytes([is_a]) + bytes(4) + question + answer, asker
        )


relays_for_other_hosts()
there, (block,) = other_host(), empty_chain(1)
sh("ip addr add fd00::1/64 dev v0 nodad")
sh(f"{' '.join(there)} ip addr add fd00::2/64 dev eth0 nodad")
sh(f"{' '.join(there)} ip route add ::/0 via fd00::1")
names = [f"10.9.0.{n}" for n in range(51, 54)]
ports = [socket.socket(type=socket.SOCK_DGRAM) for _ in names]
for name, port in zip(names, ports):
    sh(f"ip addr add {name}/32 dev v0")
    port.bind((name, 53))
threading.Thread(target=name_server, args=ports[-1:], daemon=True).start()
(DIR / "resolv.conf").write_text("".join(f"nameserver {name}\n" for name in names))
sh(f"mount --bind {DIR}/resolv.conf /etc/resolv.conf")
sh(
    "nft 'add table ip t; add chain ip t in { type filter hook input priority 0; };"
    " add rule ip t in ip saddr 10.9.0.2 udp dport != 53 drop'"
)
follower("server", "--serve", "[::]:8405", "--serve-tcp", f"[::]:{PORT}")
assert save([block]).returncode == 0
assert until(lambda: (tip_of("server"), state("server")) == (block.hash, "fresh"), 15)
time.sleep(3)  # The link's IPv6 comes up.
list_servers("server.test")
follower("pool", *(() if CONTROL else ("--key", DIR / "net/pool.key")), before=there)
good = until(lambda: tip_of("pool") == block.hash, 45)
verdict(good, f"the pool has the tip: {good}")
