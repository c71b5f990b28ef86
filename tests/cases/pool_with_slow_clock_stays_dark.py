#!/usr/bin/python3
"""A pool is dark only once no relay has heard it, and holds end by themselves. A pool with 60%
reaches one relay of three, and is restarted with a clock that is ten minutes slow. It is fresh and
its blocks are saved, so they must become safe.

--control: its clock stays right.
"""
import os
import signal
import time

from kit import chain
from kit.deposits import Exchange, Pool, are_fresh, listed, network_at, start_relays
from kit.harness import CONTROL, sh, verdict
from kit.operators import save
from kit.wire import relay_address

LARGE = "127.1.0.1"
listed(3, large=60, small=40)
start_relays(3)
save(old := chain.empty_chain(100))
large, small = Pool("large", "--bind", LARGE), Pool("small", "--bind", "127.2.0.1")
assert are_fresh(large, small)
sh("nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }'")
for i in 1, 2:
    sh(f"nft add rule ip cut in ip saddr {LARGE} udp dport {relay_address(i)[1]} drop")
exchange = Exchange(101)
assert exchange.shows(30, safe_height=100, hold=None), exchange.risks()

os.killpg(large.process.pid, signal.SIGKILL)
large.process.wait()
slow = "faketime", "-f", "+0" if CONTROL else "-10m"
large.more = {"before": slow, "env": {**os.environ, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}}
large.start()
time.sleep(5)
assert are_fresh(large)
large.mine(block := chain.mine(old[-1]))
assert exchange.has_tip(block, 10)
time.sleep(25)
small.mine(block := chain.mine(block))
is_safe = exchange.shows(45, safe_height=102, hold=None)
dark = [network_at(i)["dark_pools"] for i in range(3)]
verdict(is_safe, (exchange.risks(), "the pool is fresh:", large.is_fresh(), "dark at each:", dark))
