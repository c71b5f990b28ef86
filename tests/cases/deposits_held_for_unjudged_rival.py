#!/usr/bin/python3
"""The relays' nodes judge no branch that is behind, so no relay serves this rival of five blocks
against six. The safe height must fall to its fork all the same, also after a restart of everything.
"""
import os
import signal

from kit import chain
from kit.core_rpc import CoreRpc
from kit.followers import Run
from kit.harness import DIR, init, ready, relay, until, verdict
from kit.neighbours import stop
from kit.operators import save, send

HELD = {"safe_height": 5, "hold": "rival", "rival": {"fork_height": 5, "length": 5, "behind": 1}}


def shows(**due):
    return until(lambda: any(due.items() <= line.items() for line in run.of("risk")[-1:]), 20)


init(3)
nodes = [CoreRpc(9000 + i).validates_for(i) for i in range(3)]
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
save(best := chain.empty_chain(11))
run = Run("--state", DIR / "state")
assert shows(safe_height=11), run.lines
rival = chain.empty_chain(5, best[4], tag=1)
assert send(rival, timeout=2).returncode == 3
assert shows(**HELD), run.lines
assert not any(node.known[rival[-1].hash].validated for node in nodes)

stop(run.process)
run.end()
for each in relays:
    os.killpg(each.pid, signal.SIGKILL)
    each.wait()
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
run = Run("--state", DIR / "state")
assert shows(**HELD, dark_mining_percent=0), run.lines
save(chain.empty_chain(3, best[-1]))
verdict(shows(safe_height=14, hold=None, rival=None), run.of("risk"))
