#!/usr/bin/python3
"""Each of the bridges that share a pool's key must be a subscriber of its own at each relay, or
it learns of tips only by its polls, up to a second late.
"""
from kit.bridges import relay_status, start_bridge
from kit.harness import DIR, init, ready, relay, until, verdict

SITES = 20
init()
relay(0)
relay(1)
assert ready()
for i in range(SITES):
    flags = "--bind", f"127.{20 + i}.0.1", "--listen", 8500 + i
    start_bridge("--key", DIR / "net/pool.key", *flags, label=f"site-{i}", fresh=False)


def subscribers():
    return [relay_status(i)["clients"]["pool"] for i in range(2)]


verdict(until(lambda: subscribers() == [SITES] * 2, 15), f"the relays push to {subscribers()}")
