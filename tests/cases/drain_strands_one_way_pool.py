#!/usr/bin/python3
"""`drain` keeps a client that no other relay serves, also one on a one-way path.

A hijacked pool sends through a volunteer, and hears only relay 0 of three. Relay 0 is drained with
relay.toml, and a block comes. --control: no drain.
"""
import time

from kit import chain
from kit.harness import CONTROL, DIR, run, sh, until, verdict
from kit.one_way import POOL, hijack, is_saved_in_time, start_network
from kit.operators import drain_waits, save


def status():
    return run("tessera-client", "status", "--state", DIR / "state")


start_network(3)
first, second, own = chain.empty_chain(3)
sh(f"nft add rule ip t in ip saddr 127.11.0.1-127.12.0.1 ip daddr {POOL} drop")
hijack()
time.sleep(8)
save([first])
assert until(lambda: first.hash in status().stdout and status().returncode == 0, 10), status()
waits = CONTROL or drain_waits(0)
save([second])
served = until(lambda: second.hash in status().stdout, 10)
saved = is_saved_in_time(own.hash, own.raw)
verdict(
    waits and served and saved,
    f"drain waits: {waits}; the pool got the block: {served}; its own is saved: {saved}",
)
