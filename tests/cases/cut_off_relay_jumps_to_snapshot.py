#!/usr/bin/python3
"""A pruning relay that is cut off in its first run catches up from peers that keep every block.

Its roster names a snapshot whose block has lost. --control restarts the relay before the cut.
"""
import re
import shutil

from kit import chain
from kit.harness import CONTROL, DIR, ROSTER, ready, relay, sh, verdict
from kit.meters import submit_all
from kit.operators import (
    add_setting,
    command,
    headline,
    height,
    network,
    own,
    reload,
    save,
    soon,
    stop,
)

network(3)
add_setting(2, "retain_blocks = 100")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
save(blocks := chain.empty_chain(30))
assert soon(lambda: height(2) == 30, 10)
if CONTROL:
    stop(relays[2])
    relay(2)
    assert ready(20, 3)

ports = re.findall(r'addresses = \["[\d.]+:(\d+)', ROSTER.read_text())[4:6]
sh(
    "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
    f" add rule inet cut in udp dport {{ {', '.join(ports)} }} drop'"
)
missed = chain.empty_chain(5000, blocks[-1])
submit_all(missed, "--key", DIR / "net/pool.key")
save([loser := chain.mine(missed[-1], tag=1)])
assert command(0, "snapshot", "--update-roster", "--block", loser.hash).returncode == 0
shutil.copy(own(0), own(2))
reload(2)
submit_all(winner := chain.empty_chain(160, missed[-1]))
assert height(2) == 30
sh("nft delete table inet cut")

caught_up = soon(lambda: height(2) == winner[-1].height, 40)
verdict(caught_up, f"relay 2 is at {height(2)} of {winner[-1].height}: {headline(2)}")
