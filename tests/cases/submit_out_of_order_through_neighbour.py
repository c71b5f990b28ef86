#!/usr/bin/python3
"""C2, C3: a cut-off `submit` of valid blocks that are not parents first gets them saved.

Files are named as `follow --blocks` names them, so a shell's `*.raw` has any order. Here: 3, 2,
1.

--control: 1, 2, 3. --direct: 3, 2, 1 with no cut.
"""
import sys
import time

from kit import chain
from kit.bridges import relay_height, save
from kit.harness import CONTROL, state, until, verdict
from kit.neighbours import RELAYS, cut, relays
from kit.wire import follow


relays()
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: state("server") == "fresh", 10)
if "--direct" not in sys.argv:
    cut("127.0.2.1", RELAYS)
made = chain.empty_chain(3)
began = time.monotonic()
done = save(
    made if CONTROL else made[::-1],
    "--bind",
    "127.0.2.1",
    "--neighbour",
    "127.0.1.1:8405",
    timeout=60,
)
took = time.monotonic() - began
verdict(
    done.returncode == 0 and took < 5,
    (
        f"exit {done.returncode} after {took:.1f} s; the relays are at height {relay_height(0)}."
        f" {done.stderr}"
    ),
)
