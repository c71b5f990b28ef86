#!/usr/bin/python3
"""A relay's address that the clients have lost counts as lost, also if they lack the latest roster.
Relay 2 gets a spare address in an unsigned roster. Relay 0's prefix is then hijacked, and `paths`
must name it.

With --control the roster stays as it is.
"""
import shutil
import time

from kit.followers import Run
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, sh, until, verdict
from kit.operators import edit, losses, reload

init(3)
sh("ip route add local 10.100.0.0/16 dev lo && ip addr add 10.8.2.1/32 dev lo")
for i in range(3):
    sh(f"ip addr add 10.7.{i}.1/32 dev lo")
    edit(ROSTER, "move", "--relay", i, "--address", f"10.7.{i}.1:8400")
shutil.copy(ROSTER, first := DIR / "first.toml")
for i in range(3):
    relay(i)
assert ready(30, 3)
clients = [Run("--bind", f"10.100.{n}.1", roster=first) for n in range(12)]
assert until(lambda: set(losses(1).values()) == {False}, 60)
if not CONTROL:
    edit(ROSTER, "move", "--relay", 2, "--address", "10.7.2.1:8400", "--address", "10.8.2.1:8400")
for i in range(3):
    reload(i)
time.sleep(25)
sh(
    "nft 'add table ip h; add chain ip h in { type filter hook input priority 0; };"
    " add rule ip h in ip daddr 10.7.0.0/24 drop'"
)
verdict(until(lambda: losses(1)["10.7.0.1:8400"], 45), f"lost: {losses(1)}")
