#!/usr/bin/python3
"""examples/deposits.py credits a confirmed deposit once, and neither one that was undone nor any
while its client is not fresh. Here the client gets blocks from a relay that hears no other.
"""
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

from kit import chain
from kit.bridges import save
from kit.followers import Run
from kit.harness import DIR, output, start, until, verdict
from kit.neighbours import relays


def pass_on(_, line):
    print(json.dumps(line), file=books.stdin, flush=True)


def credits():
    return [line.split()[1] for line in output("books").splitlines() if line.startswith("credit ")]


def name(tx, index=0):
    return f"{tx.txid[::-1].hex()}:{index}"


others = relays(3)[1:]
old = chain.empty_chain(101)
assert save(old).returncode == 0
flags = Path("examples/deposits.py"), DIR / "blocks", "0014" + chain.key(0)[2].hex(), 3
books = start("books", sys.executable, *flags, stdin=subprocess.PIPE, text=True)
run = Run("--ordered", "--from", 102, "--blocks", DIR / "blocks", on_line=pass_on)
undone = chain.mine(old[-1], [chain.spend([old[0].coinbase.coin(0)], [7])])
deposit = chain.spend([old[0].coinbase.coin(0)], [8, 9])
paid = chain.mine(old[-1], [deposit], tag=1)
second, third = chain.empty_chain(2, paid)
for blocks in [undone], [paid, second]:
    assert save(blocks).returncode == 0
    assert until(lambda: run.at(blocks[-1]), 10), run.lines
for each in others:
    os.killpg(each.pid, signal.SIGSTOP)
assert until(lambda: run.state() == "isolated", 20), run.lines
save([third], timeout=1)
assert until(lambda: run.of("connect")[-1]["hash"] == third.hash, 10), run.lines
too_soon = until(credits, 1)
for each in others:
    os.killpg(each.pid, signal.SIGCONT)
due = [name(paid.coinbase), name(deposit), name(deposit, 1)]
verdict(not too_soon and until(lambda: credits() == due, 20), output("books"))
