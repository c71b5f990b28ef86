#!/usr/bin/python3
"""A peer that falls silent while it catches up has 10 s to return.

Relays 0 and 1 keep 100 blocks and take 1,000. Relay 2 fetches them over a slow link. All three
are restarted, relay 2 three seconds after the others. --control: only relay 2 is, as late.
"""
import re
import time

from kit import chain
from kit.delay import delay
from kit.harness import CONTROL, ROSTER, init, ready, relay, sh, until, verdict
from kit.operators import add_setting, headline, lowest_block, save
from kit.stores import height, stop

init(3)
ROSTER.write_text(re.sub(r', "\[::1\]:\d+"', "", ROSTER.read_text()))
port = re.findall(r'mesh_addresses = \["[\d.]+:(\d+)', ROSTER.read_text())[2]
delay([f"ipproto udp sport {port}", f"ipproto udp dport {port}"], 0.2)
sh("echo 1 > /proc/sys/net/ipv4/conf/far/route_localnet")
sh("tc qdisc add dev far root tbf rate 1mbit burst 32kb latency 50ms")
for i in 0, 1:
    add_setting(i, "retain_blocks = 100")
relays = [relay(i) for i in range(3)]
assert ready(20, relays=3)
save(chain.empty_chain(1000), "--relay", 0, timeout=20)
assert height(2) < 700 and lowest_block(0) <= height(2) + 1
for i in (2,) if CONTROL else (2, 1, 0):
    stop(relays[i], i)
sh("tc qdisc del dev far root")
if not CONTROL:
    relay(0)
    relay(1)
time.sleep(3)
relay(2)
level = until(lambda: height(2) == 1000, 25)
verdict(level, f"the relays hold {[(lowest_block(i), height(i)) for i in range(3)]}; {headline(2)}")
