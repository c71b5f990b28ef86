#!/usr/bin/python3
"""With external validators, emptying one relay at a time must lose no saved block (P3).

Each relay has a real bcoin, which runs throughout. A block is saved as the tip, with no race, and a
longer branch later replaces it. Each relay is then emptied, and has 15 s after it is ready.
--control uses the built-in rules. --whole-disk: `floor_dir` is lost too.
"""
# Variant: --whole-disk
import shutil
import sys

from kit import chain
from kit.bridges import node, validate_by
from kit.harness import CONTROL, init, known_bug, ready, relay, until, verdict
from kit.operators import home, save, stop
from kit.stores import data, logs

if WHOLE_DISK := "--whole-disk" in sys.argv:
    known_bug("bridge-12")
init()
for i in range(0 if CONTROL else 2):
    node(9000 + i)
    validate_by(i, 9000 + i)
relays = [relay(0), relay(1)]
assert ready()
*trunk, replaced = chain.empty_chain(5)
save([*trunk, replaced])
save(chain.empty_chain(2, trunk[-1], tag=1))


def holders():
    return [i for i in (0, 1) if any(replaced.raw in log.read_bytes() for log in logs(i))]


seen = [holders()]
for i in 0, 1:
    stop(relays[i])
    shutil.rmtree(data(i))
    for copy in [*home(i).glob("floor-*"), *home(i).glob("validated-*")] if WHOLE_DISK else ():
        copy.unlink()
    relay(i)
    assert ready(20)
    until(lambda: i in holders(), 15)
    seen.append(holders())
verdict(seen[-1] == [0, 1], f"relays that hold the saved block, at first and after each: {seen}")
