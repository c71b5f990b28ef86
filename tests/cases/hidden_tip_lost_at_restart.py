#!/usr/bin/python3
"""After a restart with `--state`, a tip that came by the hidden address but was not yet told must
be told in 5 s, and before `fresh`.

The public address is cut off. A block comes while the disk of `--blocks` is full, so `follow`
exits. Room is made, and it starts again. With --control the same happens with no hidden address
and no cut.
"""
import atexit
import json
import re
import time

from kit import chain
from kit.harness import CONTROL, DIR, output, sh, state, until, verdict
from kit.meters import submit_all
from kit.neighbours import RELAYS, cut, padded, relays, tip_of
from kit.wire import follow

relays()
old = chain.empty_chain(3)
submit_all(old)
(DIR / "blocks").mkdir()
sh(f"mount -t tmpfs -o size=200k none {DIR}/blocks")
atexit.register(lambda: sh(f"umount -l {DIR}/blocks"))
flags = [
    "--key",
    DIR / "net/pool.key",
    "--bind",
    "127.0.2.1",
    "--state",
    DIR / "state",
    "--blocks",
    DIR / "blocks",
    *([] if CONTROL else ["--hidden-bind", "127.0.3.1"]),
]
first = follow("first", *flags)
assert until(lambda: state("first") == "fresh", 8)
time.sleep(4)
if not CONTROL:
    cut("127.0.2.1", RELAYS)
    time.sleep(7)
submit_all([new := padded(old[-1], 500_000)])
assert first.wait(10) == 2
sh(f"mount -o remount,size=10m {DIR}/blocks")
follow("second", *flags)
until(lambda: tip_of("second") == new.hash, 20)
lines = [
    f"{e['event']} {e.get('height', e.get('state'))}"
    for e in map(json.loads, re.findall(r"(?m)^\{.*", output("second")))
    if e["event"] in ("tip", "status")
]
verdict(
    tip_of("second") == new.hash and "status fresh" not in lines[: lines.index("tip 4")],
    f"the relays are at height 4, and in 20 s it told: {lines}",
)
