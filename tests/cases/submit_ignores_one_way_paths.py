#!/usr/bin/python3
"""`submit --state` with the directory of a running client that is `fresh` on one-way paths must get
a block saved.

With --control that client is stopped first, and `submit` uses the same directory by itself.
"""
import time

from kit import chain
from kit.harness import CONTROL, DIR, events, sh, state, submit, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, padded, relays, stop, tip_of
from kit.wire import follow


relays()
old = chain.empty_chain(3)
submit_all(old)
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 8)
time.sleep(2)
client = follow("client", "--bind", "127.0.2.1", "--state", DIR / "state")
time.sleep(8)
sh(f"nft add element ip t cuts '{{ 127.0.2.1 . {RELAYS}, 127.0.1.1 . 127.0.2.1 }}'")
assert until(
    lambda: events("client", "route")[-1]["via"] == "one_way" and state("client") == "fresh", 20
)
if CONTROL:
    stop(client)
new = padded(old[-1], 300_000)
done = submit(new.raw, "--state", DIR / "state", "--bind", "127.0.2.1")
verdict(
    done.returncode == 0,
    (
        f"submit: exit {done.returncode} {done.stderr[-60:]}; at the relays:"
        f" {until(lambda: tip_of('server') == new.hash, 2)}"
    ),
)
