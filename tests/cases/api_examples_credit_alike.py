#!/usr/bin/python3
"""The examples in Python and in JavaScript credit exactly the best chain's confirmed deposits by
--api, through reorganisations and kills of the client and of themselves.
"""
# Variant: COMMAND=bridge
import os
import random
import shutil
import sys
import time

from kit import chain
from kit.api import PORT
from kit.harness import DIR, ROSTER, output, start, until, verdict
from kit.neighbours import relays
from kit.operators import save

READERS = {
    "python": (sys.executable, "examples/deposits_by_api.py"),
    "javascript": (shutil.which("node"), "examples/deposits.mjs"),
}
dice = random.Random(58)


def run(name):
    if name in READERS:
        flags = f"http://127.0.0.1:{PORT}", DIR / f"{name}.json", best[100].hash
        return start(name, *READERS[name], *flags, "0014" + chain.key(0)[2].hex())
    flags = "--roster", ROSTER, "--state", DIR / "state", "--api", PORT
    return start(name, "tessera-client", os.environ.get("COMMAND", "follow"), *flags)


def extend(replaced, added, tag):
    del best[len(best) - replaced :]
    for _ in range(added):
        spend = chain.spend([best[len(best) - 101].coinbase.coin(0)], [tag, 1000 + len(best)])
        best.append(chain.mine(best[-1], [spend], tag))
        paid[best[-1].hash] = [(best[-1].coinbase, 0), (spend, 0), (spend, 1)]
    save(best[-added:])


def credited(name):
    return {line.split()[1] for line in output(name).splitlines() if line.startswith("credit ")}


relays()
save(best := chain.empty_chain(101))
paid, running = {}, {name: run(name) for name in (*READERS, "client")}
for turn in range(1, 13):
    victim = list(running)[turn % 3]
    extend(0, 4, turn)
    time.sleep(dice.uniform(0, 2))
    running[victim].kill()
    running[victim].wait()
    extend(depth := dice.randint(1, 4), depth + 1, 100 + turn)
    running[victim] = run(victim)
    time.sleep(dice.uniform(0, 2))
extend(0, 4, 200)
due = {f"{tx.txid[::-1].hex()}:{n}" for block in best[101:-5] for tx, n in paid[block.hash]}
until(lambda: all(credited(name) >= due for name in READERS), 30)
wrong = {name: len(credited(name) ^ due) for name in READERS}
verdict(not any(wrong.values()), f"of {len(due)} deposits, wrong or missing: {wrong}")
