#!/usr/bin/python3
"""Offers that bring no bytes must not keep the relays from taking another sender's valid block
within 2 s (P1).

One pool offers 32 headers of some other chain as 4 MB blocks, from 16 ports, and every 0.3 s
offers them again with other digests. It mines nothing and uploads nothing. Another pool submits
a valid block. With `--node`, neither has a pool key: one ticket makes the offers, of 16 headers.
With `--crowd`, 32 tickets in as many networks do. With `--mined` the headers are children of the
tip. With `--hasty` the offers come a hundred times as often. With `--control` nobody makes them.
"""
# Variant: --node
# Variant: --node --crowd
# Variant: --node --mined
# Variant: --node --crowd --mined
# Variant: --mined --hasty
import os
import sys
import time

from kit import chain
from kit.harness import CONTROL, until, verdict
from kit.meters import Follower, submit_all
from kit.sessions import (
    Port,
    metric,
    pool_key,
    pool_session,
    start_network,
    stray_header,
    time_to_get_out,
)
from kit.wire import Node, thread, u32


NODE, CROWD, MINED, HASTY = (
    f"--{flag}" in sys.argv for flag in ("node", "crowd", "mined", "hasty")
)


def keep_offering(work: list[tuple[Port, bytes]]) -> None:
    while not CONTROL:
        for port, header in work:
            port.offer(header + u32(4_000_000) + u32(0) + os.urandom(128))
            time.sleep((0.003 if HASTY else 0.3) / len(work))


start_network()
made = chain.empty_chain(11)
submit_all(made[:10])
watcher = Follower()
assert until(lambda: watcher.seen, 8)
headers = [
    chain.mine(made[9], tag=n + 1).raw[:80] if MINED else stray_header(n)
    for n in range(16 if NODE and not CROWD else 32)
]
for i in range(2):
    if CROWD:
        hosts = [f"127.{50 + n}.0.1" for n in range(32)]
        ports = [Port(Node(i, host).session, i, host) for host in hosts]
    else:
        session = Node(i, "127.0.50.1").session if NODE else pool_session(1, i)
        ports = [Port(session, i) for _ in headers[::2]] * 2
    work = list(zip(ports, headers))
    thread(lambda work=work: keep_offering(work))
time.sleep(1)
began, before = time.monotonic(), Port.bytes_sent
took = time_to_get_out(watcher, made[10], *([] if NODE else ["--key", pool_key(0)]), limit=30)
verdict(
    took < 2,
    (
        f"the valid block got out after {took} s (2 allowed; inf: not in 30 s). The other sender"
        f" used {(Port.bytes_sent - before) * 8 / (time.monotonic() - began) / 2000:.0f}"
        " kbit/s for each"
        f" relay. {metric(0, 'offers_put_off')}"
    ),
)
