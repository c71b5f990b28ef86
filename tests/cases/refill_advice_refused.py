#!/usr/bin/python3
"""An emptied relay's status names the block for its snapshot, and its advice mends it.

Two relays keep 150 blocks. Relay 0 is emptied and mended by a snapshot. Later relay 1 is emptied.
--control: relay 0 is never emptied. --fewer: relay 0 keeps 100 blocks and relay 1 retains 300, so
that only a snapshot below relay 0's oldest block will do.
"""
# Variant: --fewer
import re
import shutil
import sys

from kit import chain
from kit.harness import CONTROL, init, ready, relay, verdict
from kit.operators import add_setting, command, headline, is_ready, lowest_block, reload, save, soon
from kit.stores import data, stop

init()
for i, retained in enumerate((100, 300) if "--fewer" in sys.argv else (150, 150)):
    add_setting(i, f"retain_blocks = {retained}")
relays = [relay(0), relay(1)]
assert ready()
blocks = chain.empty_chain(1000)


def empty_and_follow_advice(i, some):
    save(some, timeout=20)
    assert soon(lambda: lowest_block(1 - i) > some[0].height, 15)
    stop(relays[i], i)
    shutil.rmtree(data(i))
    relays[i] = relay(i)
    assert soon(lambda: "--update-roster" in headline(i), 15)
    soon(lambda: "--block" in headline(i), 8)
    named = re.search(r"--block (\w+)", headline(i))
    flags = ("--block", named[1]) if named else ()
    assert command(1 - i, "snapshot", "--update-roster", *flags).returncode == 0
    reload(i)
    return soon(lambda: is_ready(i), 12)


if CONTROL:
    save(blocks[:500], timeout=20)
else:
    assert empty_and_follow_advice(0, blocks[:500])
mended = empty_and_follow_advice(1, blocks[500:])
verdict(mended, headline(1))
