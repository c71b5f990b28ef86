#!/usr/bin/python3
"""Two lying relays of four must not be able to have a valid block `rejected` by being nearest.

Relays 2 and 3 answer every offer with `rejected`, and the honest ones are 40 ms further away. With
--control the liars ignore offers.
"""
import os
import signal

from kit import chain
from kit.harness import CONTROL, DIR, init, ready, relay, run, sha2, until, verdict
from kit.meters import submit_all
from kit.wire import (
    GENESIS_HEADER,
    OFFER,
    OFFER_STATUS,
    StandInRelay,
    forward,
    relay_address,
    roster_with,
    udp,
)


class Liar(StandInRelay):
    def on_other(self, kind, payload, send):
        if kind == OFFER and not CONTROL:
            send(OFFER_STATUS, sha2(payload[:80]) + b"\3" + b"bad-txns-inputs-missingorspent")


def is_free(address):
    try:
        udp(address).close()
    except OSError:
        return False
    return True


init(4)
started = [relay(i) for i in range(4)]
assert ready(20, 4)
old = chain.empty_chain(3)
submit_all(old)
for i in 2, 3:
    os.killpg(started[i].pid, signal.SIGKILL)
    started[i].wait()
for i in range(2):
    forward(("127.0.0.9", 1000 + i), relay_address(i), 0.02)
for i in 2, 3:
    assert until(lambda i=i: is_free(relay_address(i)), 10)
    Liar(i, [GENESIS_HEADER] + [b.raw for b in old], 3, 8)
far = {i: ("127.0.0.9", 1000 + i) for i in range(2)}
(DIR / "block").write_bytes(chain.mine(old[-1]).raw)
done = run(
    "tessera-client",
    "submit",
    "--roster",
    roster_with("far.toml", far),
    "--relays-only",
    DIR / "block",
)
verdict(done.returncode == 0, f"submit: exit {done.returncode} {done.stderr[-60:]}")
