#!/usr/bin/python3
"""A front must follow its relay through a change of key and a restart of any one process, and must
be refused with a key that is not listed. A drain of the relay must cover it, until that is
cancelled. The nodes know only that front's address.
"""
import os
import signal

from kit.fronts import Node, Site
from kit.harness import ROSTER, output, until, verdict
from kit.meters import child
from kit.operators import home, keygen, reload, set_keys

site = Site(2)
site.edit(site.roster, "move", "--relay", 0, "--address", *site.listen(1))
nodes: list[Node] = []
faults = []


def expect(what, holds):
    if not until(holds, 20):
        faults.append(what)


def expect_delivery(when):
    nodes.append(Node(site, len(nodes)))
    site.mine(100_000)
    expect(f"a block {when}", lambda: all(node.at(site.tip) for node in nodes))


def edit_rosters(*words):
    for roster in (ROSTER, site.roster):
        site.edit(roster, *words, "--relay", 0)
    reload(0)
    reload(1)


public = keygen(home(0) / "new.key")
set_keys(0, "relay.key", "new.key")
edit_rosters("next-key", "--key", public)
expect_delivery("at first")
edit_rosters("promote")
expect_delivery("with the new key")
for i, name in (0, "tessera-slow"), (1, "tessera-front"), (1, "tessera-fast"):
    os.kill(child(site.processes[i], name), signal.SIGKILL)
    expect_delivery(f"after {name} has died")
expect("the front in status --all", lambda: "front f1" in site.command(0, "status", "--all").stdout)

assert site.command(0, "drain").returncode == 0
expect("a drained front", lambda: "it is drained" in site.command(1, "status").stdout)
assert site.command(0, "drain", "--cancel").returncode == 0
expect_delivery("after the drain")

site.revoke(1)
expect("a refusal", lambda: "its key is not listed" in output("front-0") and not site.is_ready(1))
expect("its reason", lambda: "[[front]]" in output("front-1"))
verdict(not faults, "missing: " + (", ".join(faults) or "nothing"))
