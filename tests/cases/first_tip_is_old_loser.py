#!/usr/bin/python3
"""A new client that says `fresh` has every block above its first tip (P8), and that tip is not the
loser of a race that was decided long ago.

The relays are at height 60, whose block is held up. A small one lost the race for height 20.
--lagging: instead, one relay is cut off from the others at height 20, and is heard last.
--control has neither.

--kill: the client is killed at its first tip, and started again. --hidden: it is a pool with a
hidden address, which does not reach the lagging relay, and it is stopped instead.
"""
# Variant: --lagging
# Variant: --lagging --kill
# Variant: --lagging --hidden
import re
import signal
import sys

from kit.followers import Run, padded, padded_chain, spans, untold
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, sh, until, verdict
from kit.operators import height, save
from kit.wire import DATA, relay_address

LAGGING, KILL, HIDDEN = (flag in sys.argv for flag in ("--lagging", "--kill", "--hidden"))

init(3)
for i in range(3):
    relay(i)
assert ready(relays=3)
best = padded_chain(20, 10)
best += padded_chain(39, 900_000 if HIDDEN else 20_000 if KILL else 10, best[-1])
best.append(padded(best[-1], 900_000))
loser = padded(best[18], 10, tag=1)
save(best[:20])
assert until(lambda: all(height(i) == 20 for i in range(3)), 10)
for name in "mesh", "late", "slow":
    sh(f"nft 'add table inet t; add chain inet t {name} {{ type filter hook input priority 0; }}'")
if LAGGING:
    mesh = re.findall(r'mesh_addresses = \["127.0.0.1:(\d+)', ROSTER.read_text())[2]
    for end in "sport", "dport":
        sh(f"nft add rule inet t mesh udp {end} {mesh} drop")
    sh(f"nft add rule inet t late udp dport {relay_address(2)[1]} drop")
elif not CONTROL:
    save([loser])
save(best[20:], "--relay", 0)
assert until(lambda: all(height(i) == 60 for i in range(2 if LAGGING else 3)), 10)

sh(f"nft add rule inet t slow 'udp length > 1000' @th,72,8 {DATA} drop")
flags = ["--headers", "--bind", "127.0.0.1", "--state", DIR / "state"]
if HIDDEN:
    flags += ["--hidden-bind", "127.0.3.1", "--key", DIR / "net/pool.key"]
    sh(f"nft add rule inet t mesh ip saddr 127.0.3.1 udp dport {relay_address(2)[1]} drop")
runs = [run := Run(*flags)]
assert until(lambda: run.of("header"), 10)
sh("nft flush chain inet t late")
until(lambda: run.of("block"), 8)
if KILL:
    assert until(lambda: run.of("tip"), 10)
    run.end(signal.SIGKILL)
    runs.append(Run(*flags))
if HIDDEN:
    sh("tc qdisc add dev lo root tbf rate 100mbit burst 100kb latency 100ms")
sh("nft flush chain inet t slow")
assert until(lambda: runs[-1].at(best[-1]), 40 if KILL or HIDDEN else 15)
if HIDDEN:
    run.end()
    runs.append(Run(*flags))
first = run.of("tip")[0]
owed = best[first["height"] :]
verdict(
    until(lambda: not untold(runs, owed), 10) and first["hash"] != loser.hash,
    f"the first tip was {first['height']}; never delivered: {spans(untold(runs, owed))}",
)
