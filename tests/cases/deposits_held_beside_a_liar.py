#!/usr/bin/python3
"""One relay of three signs false shares: it gives all the mining power to a pool that is never
heard, and later to the one that stays. It must neither cause a hold nor hide a cut, also while an
honest relay comes back with an empty disk.
"""
import json
import os
import shutil
import signal

from kit import chain
from kit.followers import Run
from kit.harness import DIR, init, ready, relay, settings, state, until, verdict
from kit.neighbours import RELAYS, cut
from kit.operators import ROSTER, add_setting, command, edit, home, keygen, reload, said, save
from kit.wire import follow

LARGE = "127.1.0.1"


def dark_at(i):
    answer = command(i, "status", "--json").stdout or "{}"
    return json.loads(answer).get("network", {}).get("dark_mining_percent")


def shows(seconds, **due):
    def is_due():
        return any(due.items() <= line.items() for line in run.of("risk")[-1:])

    assert until(is_due, seconds), (due, run.of("risk"))


init(3)
for name in "large", "small", "idle":
    edit(ROSTER, "add-pool", "--pool", name, "--key", keygen(DIR / f"{name}.key"))
for i, shares in enumerate(["idle = 100", *["large = 60, small = 40"] * 2]):
    add_setting(i, f"pool_percent = {{ {shares} }}")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
for name, address in ("large", LARGE), ("small", "127.2.0.1"):
    follow(name, "--key", DIR / f"{name}.key", "--bind", address)
assert until(lambda: state("large") == state("small") == "fresh", 10)
run = Run()
assert until(lambda: dark_at(0) == 100, 30)
save(old := chain.empty_chain(3))
shows(15, safe_height=3, dark_mining_percent=0)
assert not any(line["hold"] for line in run.of("risk")), run.of("risk")

settings(0).write_text(settings(0).read_text().replace("idle = 100", "small = 100"))
reload(0)
cut(LARGE, RELAYS)
save(chain.empty_chain(6, old[-1]))
shows(30, hold="dark_mining", dark_mining_percent=60)
assert dark_at(0) == 0
os.killpg(relays[1].pid, signal.SIGKILL)
relays[1].wait()
shutil.rmtree(home(1) / "data")
relay(1)
assert until(lambda: dark_at(1) is not None, 30)
first = said(command(1, "status"))
shows(15, hold="dark_mining", dark_mining_percent=60)
highest = max(line["safe_height"] for line in run.of("risk"))
verdict("dark mining power 60%" in first and highest == 3, (first, run.of("risk")))
