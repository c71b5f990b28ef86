#!/usr/bin/python3
"""A client without `--bind` uses "any address, over IPv4 and IPv6", also for addresses that SIGHUP
brings.

The roster is unsigned, and has only IPv4 addresses when the client starts. The operator gives
each relay an IPv6 address too, and the client the new file and a SIGHUP. Then IPv4 is cut.
--control restarts the client instead.
"""
import shutil
import signal
import time

from kit import chain
from kit.harness import (
    CONTROL,
    ROSTER,
    events,
    output,
    ready,
    relay,
    sh,
    start,
    state,
    verdict,
)
from kit.operators import command, edit, network, own, reload, save, soon, stop

network(2)


def move(*hosts):
    for i in range(2):
        edit(
            ROSTER,
            "move",
            "--relay",
            i,
            *[word for host in hosts for word in ("--address", f"{host}:{8400 + i}")],
        )
    for i in range(2):
        shutil.copy(ROSTER, own(i))


def follow():
    return start("client", "tessera-client", "follow", "--roster", ROSTER)


move("127.0.0.1")
for i in range(2):
    relay(i)
assert ready()
client = follow()
assert soon(lambda: state("client") == "fresh", 10)

move("127.0.0.1", "[::1]")
for i in range(2):
    reload(i)
    time.sleep(1)
    assert command(i, "status", "--wait", 10).returncode == 0
if CONTROL:
    stop(client)
    follow()
else:
    client.send_signal(signal.SIGHUP)
time.sleep(3)
sh(
    "nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip"
    " cut in udp dport { 8400, 8401 } drop; add rule ip cut in udp sport { 8400, 8401 } drop'"
)
save(chain.empty_chain(1))
got = soon(lambda: any(tip["height"] == 1 for tip in events("client", "tip")), 15)
verdict(
    got,
    (
        f"the block came in 15 s: {got}; the client is {state('client')}, and logged:"
        f" {[l for l in output('client').splitlines() if l[:1] != '{']}"
    ),
)
