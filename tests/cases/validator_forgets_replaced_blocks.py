#!/usr/bin/python3
"""With external validators, emptying one relay at a time must lose no saved block (P3).

Each relay has a real bcoin, which runs throughout. A block is saved as the tip, with no race, and a
longer branch later replaces it. Each relay is then emptied, and has 15 s after it is ready.
--control uses the built-in rules. --whole-disk: `floor_dir` is lost too. Nothing then shows
that the block was validated, so it is gone, and `status` and `submit` must say so at each step.
"""
# Variant: --whole-disk
import shutil
import sys

from kit import chain
from kit.bridges import node, validate_by
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.operators import headline, home, said, save, send, stop
from kit.stores import data, logs

WHOLE_DISK = "--whole-disk" in sys.argv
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


seen, told = [holders()], []
for i in 0, 1:
    stop(relays[i])
    shutil.rmtree(data(i))
    for copy in [*home(i).glob("floor-*"), *home(i).glob("validated-*")] if WHOLE_DISK else ():
        copy.unlink()
    relay(i)
    assert ready(20)
    if WHOLE_DISK:
        if holders():
            assert until(lambda: "1 side block(s) not judged" in headline(i), 15), headline(i)
        told.append(said(send([replaced], timeout=60)))
    else:
        until(lambda: i in holders(), 15)
    seen.append(holders())
if WHOLE_DISK:
    verdict(
        seen == [[0, 1], [1], []]
        and all(each.startswith("exit 3") and "not judged" in each for each in told)
        and ["only relay 1 holds it" in each for each in told] == [True, False],
        f"{seen=}; {told=}",
    )
verdict(seen[-1] == [0, 1], f"relays that hold the saved block, at first and after each: {seen}")
