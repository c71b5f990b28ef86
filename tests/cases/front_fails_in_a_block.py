#!/usr/bin/python3
"""Nodes that reach only one site must keep P2 and P8 when one of its fronts fails in the middle of
a block, and for the next block. The front must then serve again, with no restart of the relay.

FAULT is kill, pause, cut (of its feed), flood (its port is full), revoke or drain. `hang` pauses
only tessera-front, on the relay's own machine. With PORTS the four fronts share an address, and
with one port a health check takes a front out of the route. --control leaves the fault out.
"""
# Variant: FAULT=pause PORTS=8
# Variant: FAULT=cut
# Variant: FAULT=cut PORTS=1
# Variant: FAULT=flood
# Variant: FAULT=hang
# Variant: FAULT=revoke
# Variant: FAULT=drain
# Variant: FAULT=drain PORTS=1
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from kit.fronts import Site, settled_nodes, stale, time_to_all
from kit.harness import CONTROL, settings, sh, until, verdict
from kit.meters import child
from kit.operators import reload

FAULT = "none" if CONTROL else os.environ.get("FAULT", "kill")
PORTS = int(os.environ.get("PORTS", 0))
site = Site(4, PORTS, mbit=60)
nodes = settled_nodes(site, 24)
assert until(lambda: sum(site.counts("nodes")) >= len(nodes), 10)
before = site.counts("nodes")
victim = 0 if FAULT == "hang" else max(range(1, 4), key=before.__getitem__)
listing, mended = settings(0).read_text(), threading.Event()


def check_health():
    while not mended.wait(0.2):
        site.route(i for i in range(4) if i != victim or site.is_ready(victim))


def flood():
    """Thirty times what the way to the front then carries, for 30 s at most."""
    sh(f"tc qdisc add dev v{victim} root tbf rate 300kbit burst 4kb latency .1s")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for _ in range(3000):
            for _ in range(10):
                sender.sendto(bytes(1200), (f"10.9.{victim}.2", 8400))
            if mended.wait(0.01):
                break
    sh(f"tc qdisc del dev v{victim} root")


def drain():
    result = site.command(victim, "drain")
    assert result.returncode == 0, result.stderr
    site.signal(victim, signal.SIGKILL)


def list_again():
    settings(0).write_text(listing)
    reload(0)


def signal_loop(number):
    os.kill(child(site.processes[0], "tessera-front"), number)


strike, mend = {
    "none": (lambda: None, lambda: None),
    "kill": (lambda: site.signal(victim, signal.SIGKILL), lambda: site.start(victim)),
    "pause": (
        lambda: site.signal(victim, signal.SIGSTOP),
        lambda: site.signal(victim, signal.SIGCONT),
    ),
    "hang": (lambda: signal_loop(signal.SIGSTOP), lambda: signal_loop(signal.SIGCONT)),
    "cut": (lambda: site.cut_feed(victim), lambda: site.on(victim, "nft flush ruleset")),
    "flood": (threading.Thread(target=flood, daemon=True).start, lambda: None),
    "revoke": (lambda: site.revoke(victim), list_again),
    "drain": (drain, lambda: site.start(victim)),
}[FAULT]
if PORTS == 1:
    threading.Thread(target=check_health, daemon=True).start()

sent = site.counts("sent_bytes")
with ThreadPoolExecutor() as pool:
    mining = pool.submit(site.mine, 1_000_000)
    assert until(lambda: sum(site.counts("sent_bytes")[1:]) > sum(sent[1:]) + 300_000, 10)
    striking = pool.submit(strike)
    began = mining.result()
    waits = [time_to_all(nodes, site.tip, began)]
    striking.result()
began = site.mine(300_000)
waits.append(time_to_all(nodes, site.tip, began))
time.sleep(5)  # A node that had stayed would be stale by now.
left = site.counts("nodes")
mended.set()
mend()
serves = until(lambda: site.is_ready(victim) and site.counts("heard") == [True] * 4, 15)
verdict(
    max(waits) < 5 and stale(nodes) == 0 and serves,
    (
        f"{FAULT} at front {victim}: the blocks took {waits[0]:.1f} and {waits[1]:.1f} s, and"
        f" {stale(nodes)} nodes were stale; subscribers {before}, then {left}; it"
        f" {'serves' if serves else 'does not serve'} again"
    ),
)
