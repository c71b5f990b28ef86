#!/usr/bin/python3
"""The headers below a snapshot survive emptying one relay at a time, with `status --wait` between.

Two relays retain 100 of 12,000 blocks, and their link has 1 Mbit/s, so the headers take 8 s, as a
year's do at 84 Mbit/s. Each is emptied in turn. Relay 1 has a new key, so a client with the old
roster has no checkpoint, and must still get the tip. --control waits for `older-headers` too.
"""
import re
import shutil
import time

from kit import chain
from kit.delay import delay
from kit.followers import Run
from kit.harness import CONTROL, ROSTER, init, ready, relay, sh, verdict
from kit.operators import (
    add_setting,
    command,
    edit,
    give_own_rosters,
    home,
    keygen,
    lowest_block,
    own,
    reload,
    save,
    set_keys,
    soon,
)
from kit.stores import data, padded, stop

init(2)
ROSTER.write_text(re.sub(r', "\[::1\]:\d+"', "", ROSTER.read_text()))
give_own_rosters(2)
for i in range(2):
    add_setting(i, "retain_blocks = 100")
relays = [relay(i) for i in range(2)]
assert ready(20)
blocks = chain.run_of(12001, chain.GENESIS, lambda last: padded(last, 1))
for at in range(0, 12000, 1000):
    save(blocks[at : at + 1000], timeout=60)
assert command(0, "snapshot", "--update-roster").returncode == 0
assert command(1, "snapshot", "--block", blocks[11899].hash).returncode == 0
public = keygen(home(1) / "new.key")
set_keys(1, "relay.key", "new.key")
for step in ("next-key", "--key", public), ("promote",):
    edit(own(0), *step, "--relay", 1)
    shutil.copy(own(0), own(1))
    reload(1)
    reload(0)
port = re.findall(r'mesh_addresses = \["[\d.]+:(\d+)', ROSTER.read_text())[1]
delay([f"ipproto udp sport {port}", f"ipproto udp dport {port}"], 0.01)
sh("echo 1 > /proc/sys/net/ipv4/conf/far/route_localnet")
sh("tc qdisc add dev far root tbf rate 1mbit burst 70kb latency 300ms")
had = []
for i in range(2):
    stop(relays[i], i)
    shutil.rmtree(data(i))
    relay(i)
    assert command(i, "status", "--wait", 40).returncode == 0
    if CONTROL:
        assert soon((data(i) / "older-headers").exists, 30)
    had.append((lowest_block(i), (data(i) / "older-headers").exists()))
sh("tc qdisc del dev far root")
save(blocks[-1:], roster=own(0))
time.sleep(3)
client = Run()
got = soon(lambda: client.at(blocks[-1]), 20)
files = [(data(i) / "older-headers").exists() for i in range(2)]
verdict(got, f"(lowest block, has headers) when ready: {had}; now {files}; {client.lines[-1:]}")
