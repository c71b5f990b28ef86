#!/usr/bin/python3
"""A draining site keeps a client that hears no other relay. That client must not be shown as having
lost the relays.

A pool reaches only relay 0 of three, which drains. With --control it does not drain.
"""
import json
import time

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, DIR, init, move_relays_to, ready, relay, settings
from kit.harness import sh, start, until, verdict
from kit.operators import command, save

init(3)
move_relays_to("10.8.0.1", "10.8.0.2", "10.8.0.3")
for i in range(3):
    relay(i)
assert ready(20, 3)
sh("ip addr add 10.16.0.1/32 dev lo")
sh(
    "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
    " add rule inet cut in ip saddr 10.16.0.1 ip daddr != 10.8.0.1 drop'"
)
pool = Run("--bind", "10.16.0.1", "--key", DIR / "net/pool.key", "--state", DIR / "state")
first, second = chain.empty_chain(2)
save([first], "--key", DIR / "net/pool.key")
assert until(lambda: pool.at(first), 20)
time.sleep(8)
if not CONTROL:
    start("drain", "tessera-relay", "drain", "--config", settings(0))
time.sleep(35)
save([second])
assert until(lambda: pool.at(second), 5)
assert [line["state"] for line in pool.of("status")] == ["fresh"]
shown = json.loads(command(1, "report", "--json").stdout)["incidents"]
silent = [each["silent_mining_percent"] for each in shown]
verdict(not shown, f"the pool was always fresh; mining power shown as not heard at all: {silent}")
