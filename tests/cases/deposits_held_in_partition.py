#!/usr/bin/python3
"""A pool with 60% is cut off, and a deposit gets its six blocks at once, before anybody has
noticed. examples/deposits.py must not credit it: not through restarts of the relays and the client,
and not when the pool is back with a branch that spends the coin again. The hold then ends by
itself. A restart of that pool holds nothing.

--neighbour: the exchange reaches the relays only through a serving client.
"""
# Variant: --neighbour
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

from kit import chain
from kit.followers import Run
from kit.harness import DIR, init, output, ready, relay, start, state, until, verdict
from kit.neighbours import RELAYS, cut, stop, uncut
from kit.operators import ROSTER, add_setting, edit, keygen, save
from kit.wire import follow

LARGE, SERVER, EXCHANGE = "127.1.0.1", "127.3.0.1:8405", "127.4.0.1"
BY_NEIGHBOUR = "--neighbour" in sys.argv


def pool(name, address):
    return follow(name, "--key", DIR / f"{name}.key", "--bind", address)


def exchange():
    def pass_on(_, line):
        print(json.dumps(line), file=books.stdin, flush=True)

    flags = ["--ordered", "--from", 102, "--blocks", DIR / "blocks", "--state", DIR / "state"]
    flags += ["--bind", EXCHANGE, *["--neighbour", SERVER] * BY_NEIGHBOUR]
    runs.append(Run(*flags, on_line=pass_on))


def risks():
    return [line for run in runs for line in run.of("risk")]


def shows(seconds, **due):
    def is_due():
        return any(due.items() <= line.items() for line in runs[-1].of("risk")[-1:])

    assert until(is_due, seconds), (due, risks())


init(3)
for name in "large", "small":
    edit(ROSTER, "add-pool", "--pool", name, "--key", keygen(DIR / f"{name}.key"))
for i in range(3):
    add_setting(i, "pool_percent = { large = 60, small = 40 }")
relays = [relay(i) for i in range(3)]
assert ready(20, 3)
save(old := chain.empty_chain(100))
large = pool("large", LARGE)
pool("small", "127.2.0.1")
if BY_NEIGHBOUR:
    follow("server", "--serve", SERVER)
    cut(EXCHANGE, RELAYS)
flags = Path("examples/deposits.py"), DIR / "blocks", "0014" + chain.key(0)[2].hex(), 6
books, runs = start("books", sys.executable, *flags, stdin=subprocess.PIPE, text=True), []
assert until(lambda: state("large") == state("small") == "fresh", 10)
exchange()
shows(20, safe_height=100, hold=None)

before = len(risks())
large.kill()
save([fork := chain.mine(old[-1])])
pool("large", LARGE)
shows(15, safe_height=101)
assert not any(line["hold"] for line in risks()[before:]), risks()

cut(LARGE, RELAYS)
if BY_NEIGHBOUR:
    cut(LARGE, SERVER.split(":")[0])
deposit = chain.spend([old[0].coinbase.coin(0)], [1000])
paid = chain.mine(fork, [deposit])
save([paid, *chain.empty_chain(5, paid)], "--key", DIR / "small.key")
shows(30, hold="dark_mining", safe_height=101)
for each in relays:
    os.killpg(each.pid, signal.SIGKILL)
    each.wait()
stop(runs[-1].process)
runs[-1].end()
relays = [relay(i) for i in range(3)]
exchange()
assert until(lambda: any(line["dark_mining_percent"] for line in runs[-1].of("risk")), 30), risks()
shows(10, hold="dark_mining", safe_height=101)

uncut(LARGE, RELAYS)
shows(15, dark_mining_percent=0)
highest = max(line["safe_height"] for line in risks())
again = chain.mine(fork, [chain.spend([old[0].coinbase.coin(0)], [999])], tag=1)
save([again, *chain.empty_chain(9, again, tag=1)], "--key", DIR / "large.key")
shows(30, hold=None, safe_height=111)
assert until(lambda: again.coinbase.txid[::-1].hex() in output("books"), 5), output("books")
assert runs[-1].of("route")[-1]["via"] == ("neighbours" if BY_NEIGHBOUR else "relay")
verdict(highest == 101 and deposit.txid[::-1].hex() not in output("books"), risks())
