#!/usr/bin/python3
"""A client behind a proxy must have the tip within 5 s once the proxy reaches the server again.

The cut is silent, and ends just after the proxy's own retries have become rare.
With --control the client has no proxy.
"""
import time

from kit.bridges import save
from kit.chain import empty_chain
from kit.followers import relays_for_other_hosts
from kit.harness import CONTROL, other_host, output, sh, until, verdict
from kit.neighbours import tip_of
from kit.tcp import PORT, block_udp, follower, socks_server, volunteer

relays_for_other_hosts()
volunteer("server", "10.7.0.1")
socks_server("10.7.0.9")
there, blocks = other_host(), empty_chain(2)
block_udp("10.9.0.2")
proxy = () if CONTROL else ("--proxy", "socks5://10.7.0.9:1080")
follower("client", "--neighbour", f"tcp://10.7.0.1:{PORT}", *proxy, before=there)
assert save(blocks[:1]).returncode == 0
assert until(lambda: tip_of("client") == blocks[0].hash, 15), output("client")

sh(f"nft add rule ip t in tcp dport {PORT} drop")
assert save(blocks[1:]).returncode == 0
assert until(lambda: "cannot use" in output("client"), 30), output("client")
time.sleep(20)  # Linux sends its next SYN after 31 or 35 s.
sh("nft flush chain ip t in")
healed = time.monotonic()
until(lambda: tip_of("client") == blocks[1].hash, 20)
took = time.monotonic() - healed
verdict(took < 5, f"it had the tip {took:.1f} s after the cut")
