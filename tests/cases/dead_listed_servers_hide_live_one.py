#!/usr/bin/python3
"""A new client with no UDP is owed the tip in 5 s if its roster lists a server that works.

The roster lists eight servers, of which six are silent, as in a hijack or when volunteers have
left. Eight clients start in turn, since each tries the list in its own order. With --control only
the two that work are listed. With --proxy the clients use a SOCKS5 proxy.
"""
# Variant: --proxy
import sys
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, other_host, sh, until, verdict
from kit.neighbours import tip_of
from kit.tcp import block_udp, follower, list_servers, socks_server, volunteer

relays_for_other_hosts()
live = ["10.7.0.1", "10.7.1.1"]
for address in live:
    volunteer(f"server-{address}", address)
there, (block,) = other_host(), empty_chain(1)
assert save([block]).returncode == 0
block_udp("10.9.0.2")
sh("ip route add local 10.6.0.0/16 dev lo && nft add rule ip t in ip daddr 10.6.0.0/16 drop")
list_servers(*live, *([] if CONTROL else [f"10.6.{i}.1" for i in range(6)]))

proxy = ("--proxy", "socks5://10.7.0.9:1080") if "--proxy" in sys.argv else ()
if proxy:
    socks_server("10.7.0.9")
took = []
for label in (f"client-{i}" for i in range(8)):
    follower(label, *proxy, before=there)
    began = time.monotonic()
    until(lambda: tip_of(label) == block.hash, 6)
    took.append(round(time.monotonic() - began, 1))
verdict(max(took) < 5, f"the clients waited {took} s for the tip")
