#!/usr/bin/python3
"""`drain` of a site keeps a client that hears no other relay, also if the slow path restarts
meanwhile. It must not say "Drained. It can be stopped."

The slow path is killed. With --move it restarts for a `roster move` and reload, with no fault.
With --control it does not restart. The relay holds 60 blocks of 1 MB.
"""
import os
import random
import sys
import time

from kit.followers import Run, padded_chain, relays_for_other_hosts
from kit.harness import CONTROL, ROSTER, output, settings, sh, start, verdict
from kit.operators import edit, is_ready, reload, save, soon, status, stop

relays = relays_for_other_hosts()
sh("ip addr add 10.16.0.1/32 dev lo")
sh(
    "nft 'add table inet cut; add chain inet cut in { type filter hook input priority 0; };"
    " add rule inet cut in ip saddr 10.16.0.1 ip daddr 10.8.0.2 drop'"
)
blocks = padded_chain(60, 990_000)
save(blocks, timeout=120)
node = Run("--bind", "10.16.0.1")
answers = []
for n in range(8):
    assert soon(lambda: node.at(blocks[-1]) and is_ready(0), 20)
    drain = start(f"drain-{n}", "tessera-relay", "drain", "--config", settings(0))
    assert not soon(lambda: drain.poll() is not None, 12 if n == 0 else 2)
    time.sleep(random.random() / 10)
    if "--move" in sys.argv and not CONTROL:
        edit(ROSTER, "move", "--relay", 0, "--mesh-address", f"10.8.0.1:{8500 + n}")
        reload(0)
        reload(1)
    elif not CONTROL:
        os.kill(status(0)["slow_pid"], 9)
    time.sleep(2)
    answers.append((drain.poll(), output(f"drain-{n}")[:30]))
    if drain.poll() == 0:
        stop(relays[0])  # As the command says.
        break
    drain.kill()
time.sleep(6)
verdict(drain.poll() != 0, f"drain answered {answers}; the node is {node.state()}")
