#!/usr/bin/python3
"""A pool uses the TCP server that it names (clients.md: "It always uses a server that you name").
Its UDP is blocked. The server's name has only an IPv6 address, on a private network, and the host
has no default route for IPv6. The pool must be fresh within 20 s.

--control: the server is named by that address.
"""
import time

from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, DIR, other_host, output, sh, state, until, verdict
from kit.tcp import PORT, block_udp, follower

relays_for_other_hosts()
there = other_host()
sh("ip addr add fd00::1/64 dev v0 nodad")
sh(f"{' '.join(there)} ip addr add fd00::2/64 dev eth0 nodad")
(DIR / "hosts").write_text("127.0.0.1 localhost\nfd00::1 volunteer.test\n")
sh(f"mount --bind {DIR / 'hosts'} /etc/hosts")
block_udp("10.9.0.2")
follower("server", "--serve", "[::]:8405", "--serve-tcp", f"[::]:{PORT}")
time.sleep(3)  # The link's IPv6 comes up.
named = f"tcp://{'[fd00::1]' if CONTROL else 'volunteer.test'}:{PORT}"
follower("pool", "--key", DIR / "net/pool.key", "--neighbour", named, before=there)
until(lambda: state("pool") == "fresh", 20)
said = [line for line in output("pool").splitlines() if "cannot use" in line]
verdict(state("pool") == "fresh", f"the pool is {state('pool')}, and says {said}")
