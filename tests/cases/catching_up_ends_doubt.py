#!/usr/bin/python3
"""A relay that is behind one peer must not become ready by catching up with another that is behind
too.

The clocks of relays 0 and 1 are three hours slow, and the chain is so old that it does not show
that. Relay 0 is stopped and misses 40 old blocks. Relay 2 then takes ten new ones, which are too
early for the others. With --control relay 0 is stopped after the old blocks, and misses none.
"""
import time

from kit import chain
from kit.chain import empty_chain
from kit.harness import CONTROL, init, ready, relay, sh, until, verdict
from kit.operators import add_setting, headline, height, is_ready, save, send, soon, status, stop

chain.START -= 10800
init(3)
for i in 0, 1:
    add_setting(i, "[lab]\nclock_skew_s = -10800")
running = [relay(i) for i in range(3)]
assert ready(20, 3)
old = empty_chain(45)
held = 45 if CONTROL else 5
save(old[:held])
assert until(lambda: height(0) == held, 10)
stop(running[0])
save(old)
chain.START = int(time.time())
new = empty_chain(10, old[-1])
# One relay saves nothing, so each try ends at its timeout.
assert until(lambda: height(2) == 55 or not send(new, timeout=2), 30)
assert until(lambda: not is_ready(1), 10)

# It hears its peers before it gets their headers, as it does over any real distance.
sh(
    "nft 'add table inet slow; add chain inet slow in { type filter hook input priority 0; };"
    " add rule inet slow in udp length > 700 drop'"
)
relay(0)
assert until(lambda: sum(peer["heard"] for peer in (status(0) or {}).get("peers", [])) == 2, 10)
time.sleep(1)
sh("nft delete table inet slow")
assert until(lambda: height(0) == 45 and status(0)["advertising"], 30)
verdict(
    not soon(lambda: is_ready(0), 3) and "too early" in headline(0),
    f"relay 0 is at {height(0)} of {height(2)}. {headline(0)}",
)
