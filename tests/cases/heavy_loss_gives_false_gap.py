#!/usr/bin/python3
"""`gap` means that no relay has the blocks. One relay prunes, and the other keeps all.

Returning followers lose 48% of what comes to them, which is still a path. --control loses none.
"""
from kit.followers import Run, padded_chain
from kit.harness import CONTROL, DIR, init, ready, relay, sh, until, verdict
from kit.operators import add_setting, save

init()
add_setting(1, "retain_blocks = 100")
relay(0)
relay(1)
assert ready()


def followers():
    return [Run("--bind", f"127.1.{i}.1", "--state", DIR / f"state-{i}") for i in range(16)]


best = padded_chain(5, 10)
save(best)
for run in followers():
    assert until(lambda: run.at(best[-1]), 20)
    run.end()
best += padded_chain(60, 50_000, best[-1])
best += padded_chain(330, 10, best[-1])
for at in range(5, len(best), 50):
    save(best[at : at + 50], timeout=30)
if not CONTROL:
    sh("ip link set lo gso_max_segs 1")
    sh(
        "nft 'add table ip t; add chain ip t in { type filter hook input priority 0; };"
        " add rule ip t in ip daddr 127.1.0.0/16 numgen random mod 100 < 48 drop'"
    )
runs = followers()
gaps = until(lambda: [gap for run in runs for gap in run.of("gap")], 30)
verdict(not gaps, f"gaps: {gaps}")
