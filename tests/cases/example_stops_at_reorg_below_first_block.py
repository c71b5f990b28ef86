#!/usr/bin/python3
"""`examples/deposits.py` goes on after a reorganisation that replaces its first block and that
block's parent, as the stream does.

An exchange begins at the tip, by `--from 10`. A branch from height 9 on then overtakes. The books
must reach its tip, at the latest after a restart with the `--after` that the example asks for.
With --control the branch begins at height 10.
"""
import json
import re

from kit import chain
from kit.bridges import save
from kit.harness import BIN, BUILD, CONTROL, DIR, ROSTER, init, output, ready, relay, start, until
from kit.harness import verdict

EXAMPLE = BUILD.parent / "examples/deposits.py"


def exchange(flags=""):
    line = (
        f"{BIN}/tessera-client follow --roster {ROSTER} --state {DIR}/state --blocks {DIR}/blocks"
        f" --ordered --from 10 {flags} | {EXAMPLE} {DIR}/blocks 0014{chain.key(0)[2].hex()}"
    )
    return start("exchange", "/bin/sh", "-c", line)


def top():
    return [json.loads(file.read_text())["top"] for file in DIR.glob("blocks/deposits-*.json")]


def reaches(block, process):
    until(lambda: top() == [block.hash] or process.poll() is not None, 10)
    return top() == [block.hash]


init()
relay(0)
relay(1)
assert ready()
main = chain.empty_chain(10)
assert save(main).returncode == 0
running = exchange()
assert reaches(main[-1], running)
branch = chain.empty_chain(3, main[8 if CONTROL else 7], tag=1)
assert save(branch).returncode == 0
good = reaches(branch[-1], running)
if advice := re.search(r"--after \w+", output("exchange")):
    good = reaches(branch[-1], exchange(advice[0]))
stops = output("exchange").count("lines were lost")
verdict(
    good, f"the books {'reached' if good else 'never reached'} the tip; it stopped {stops} times"
)
