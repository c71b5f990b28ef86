#!/usr/bin/python3
"""One lying relay of three must not be able to have a valid block `rejected`, or keep it out, while
honest relays are in reach.

Relay 2 answers every offer with `rejected`. The honest ones are reached (a) by a bridge through
a neighbour only, as in a hijack, and (b) by `submit` directly, but 40 ms further away. With
--control, relay 2 ignores offers.
"""
import time

from kit import chain
from kit.harness import CONTROL, DIR, output, run, sha2, start, state, until, verdict
from kit.meters import rpc, submit_all
from kit.neighbours import tip_of
from kit.wire import (
    GENESIS_HEADER,
    OFFER,
    OFFER_STATUS,
    StandInRelay,
    cut_off,
    follow,
    forward,
    relay_address,
    roster_with,
    two_of_three,
)


class Liar(StandInRelay):
    def on_other(self, kind, payload, send):
        if kind == OFFER and not CONTROL:
            send(OFFER_STATUS, sha2(payload[:80]) + b"\3" + b"bad-txns-inputs-missingorspent")


two_of_three()
old = chain.empty_chain(3)
submit_all(old)
follow(
    "server",
    "--bind",
    "127.0.1.1",
    "--serve",
    "127.0.1.1:8405",
    roster=roster_with("honest.toml", {2: ("127.99.0.1", 1002)}),
)
assert until(lambda: state("server") == "fresh", 8)
Liar(2, [GENESIS_HEADER] + [b.raw for b in old], 3, 8)
start(
    "bridge",
    "tessera-client",
    "bridge",
    "--roster",
    cut_off(2),
    "--bind",
    "127.0.2.1",
    "--neighbour",
    "127.0.1.1:8405",
    "--rpc",
    8404,
)
assert until(lambda: "fresh" in output("bridge"), 10)
time.sleep(3)
first = chain.mine(old[-1])
answer = rpc(first.raw)[0]
first_out = until(lambda: tip_of("server") == first.hash, 10)

for i in range(2):
    forward(("127.0.0.9", 1000 + i), relay_address(i), 0.02)
submit_all([first], "--relay", 0)
second = chain.mine(first)
(DIR / "block").write_bytes(second.raw)
done = run(
    "tessera-client",
    "submit",
    "--roster",
    roster_with("far.toml", {i: ("127.0.0.9", 1000 + i) for i in range(2)}),
    "--relays-only",
    "--timeout",
    10,
    DIR / "block",
)
second_out = until(lambda: tip_of("server") == second.hash, 5)
verdict(
    answer is None and first_out and done.returncode == 0,
    (
        f"(a) submitblock: {answer}; at the relays after 10 s: {first_out}. (b) submit: exit"
        f" {done.returncode} {done.stderr[-60:]}; at the relays: {second_out}"
    ),
)
