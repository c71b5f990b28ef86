#!/usr/bin/python3
"""A pool that has no socket toward any relay gives its signs through a neighbour.

One pool is behind a proxy, and another has only IPv6 where the relays have only IPv4. A third never
starts, so the exchange shows when the relays have begun to count the dark. The first then stops
cleanly, and must count as dark too, since its miners may go on.
"""
import re
import time

from kit import chain
from kit.bridges import relay_status
from kit.harness import DIR, ROSTER, events, init, ready, relay, until, verdict
from kit.operators import add_setting, edit, keygen, save
from kit.tcp import socks_server
from kit.wire import follow


def dark_percent():
    lines = events("exchange", "risk")
    return max((line["dark_mining_percent"] or 0 for line in lines), default=0)


init(3)
ROSTER.write_text(re.sub(r', "\[::1\]:\d+"', "", ROSTER.read_text()))
for name in "proxied", "six", "absent":
    edit(ROSTER, "add-pool", "--pool", name, "--key", keygen(DIR / f"{name}.key"))
socks_server("127.0.0.1")
follow("server", "--serve", "127.3.0.1:8405", "--serve-tcp", "127.3.0.1:8443")
follow("server6", "--serve", "[::1]:8406")
follow("exchange")
proxy = "--proxy", "socks5://127.0.0.1:1080", "--neighbour", "tcp://127.3.0.1:8443"
proxied = follow("proxied", "--key", DIR / "proxied.key", *proxy)
follow("six", "--key", DIR / "six.key", "--bind", "::1", "--neighbour", "[::1]:8406")
for i in range(3):
    add_setting(i, "pool_percent = { proxied = 35, six = 25, absent = 40 }")
    relay(i)
assert ready(20, 3)
save(chain.empty_chain(5))
assert until(dark_percent, 60), events("exchange", "risk")
assert not until(lambda: dark_percent() != 40, 5), events("exchange", "risk")
proxied.terminate()
assert proxied.wait(10) == 0
time.sleep(25)
dark = [relay_status(i)["network"]["dark_pools"] for i in range(3)]
verdict(dark == [["absent", "proxied"]] * 3, f"the relays took for dark: {dark}")
