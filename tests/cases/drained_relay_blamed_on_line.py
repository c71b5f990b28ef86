#!/usr/bin/python3
"""A node with a sound line does not say of a drained relay that large datagrams are dropped.

With --control no relay drains.
"""
import time

from kit.chain import empty_chain
from kit.followers import Run, relays_for_other_hosts
from kit.harness import CONTROL, DIR, run, until, verdict
from kit.operators import command, save

relays_for_other_hosts()
node = Run("--state", DIR / "state")
save(blocks := empty_chain(1))
assert until(lambda: node.at(blocks[0]), 20)
assert CONTROL or command(0, "drain").returncode == 0
time.sleep(10)
shown = run("tessera-client", "status", "--json", "--state", DIR / "state").stdout
assert "fresh" in shown
blames = "small_datagrams_only" in shown
verdict(not blames, f"it blames the line: {blames}")
