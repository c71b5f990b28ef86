#!/usr/bin/python3
"""A pool with no UDP must get blocks from a listed server that it can reach.

Its host has both families, and it has no --bind. The roster lists one server, by a name that has
only an IPv6 address. --dead: it lists that by address, and an IPv4 one that is down.
With --control the same client has no --key.
"""
# Variant: --dead
import sys
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, DIR, other_host, output, sh, state, until, verdict
from kit.neighbours import tip_of
from kit.tcp import PORT, block_udp, follower, list_servers

relays_for_other_hosts()
there, (block,) = other_host(), empty_chain(1)
sh("ip addr add fd00::1/64 dev v0 nodad")
sh(f"{' '.join(there)} ip addr add fd00::2/64 dev eth0 nodad")
sh(f"{' '.join(there)} ip route add ::/0 via fd00::1")
sh(f"echo fd00::1 server.test > {DIR}/hosts && mount --bind {DIR}/hosts /etc/hosts")
block_udp("10.9.0.2")
follower("server", "--serve", "[::]:8405", "--serve-tcp", f"[fd00::1]:{PORT}")
assert save([block]).returncode == 0
assert until(lambda: (tip_of("server"), state("server")) == (block.hash, "fresh"), 15)
time.sleep(3)  # The link's IPv6 comes up.
list_servers(*(["[fd00::1]", "10.9.0.1"] if "--dead" in sys.argv else ["server.test"]))
follower("pool", *(() if CONTROL else ("--key", DIR / "net/pool.key")), before=there)
good = until(lambda: tip_of("pool") == block.hash, 20)
said = {line for line in output("pool").splitlines() if "cannot use" in line and line[0] != "{"}
verdict(good, f"the pool {'got' if good else 'never got'} the tip, and said {said}")
