#!/usr/bin/python3
"""The relay's `monitor` is on a private link, whose address is gone when the slow path restarts.
The relay must run on, and serve its pages once the address is back.

With --at-start it is gone when the relay starts. With --control it stays.
"""
# Variant: --at-start
import os
import re
import signal
import socket
import sys

from kit import chain
from kit.harness import CONTROL, output, ready, relay, settings, sh, verdict
from kit.operators import network, send, soon, status

AT_START = "--at-start" in sys.argv


def listens():
    with socket.socket() as probe:
        return probe.connect_ex(("10.10.0.2", 8402)) == 0


network(2)
text = settings(0).read_text()
settings(0).write_text(re.sub("monitor = .*", 'monitor = "10.10.0.2:8402"', text))
if CONTROL or not AT_START:
    sh("ip addr add 10.10.0.2/32 dev lo")
first = relay(0)
relay(1)
if not AT_START:
    assert ready(20)
    if not CONTROL:
        sh("ip addr del 10.10.0.2/32 dev lo")
    os.kill(status(0)["slow_pid"], signal.SIGKILL)
ended = soon(lambda: first.poll() is not None, 3)
saved = not ended and send(chain.empty_chain(1)).returncode == 0
sh("ip addr replace 10.10.0.2/32 dev lo")
verdict(saved and soon(listens, 10), f"a block is saved: {saved}; {output('relay-0')[-330:]!r}")
