#!/usr/bin/python3
"""With `--state`, a restarted `follow` repeats its last tip first (K9), and tells nobody of a tip
with less work (B6, K1).

Here its user has moved the block files away after reading them, and the loser of an earlier race
comes after the restart.

`--on-header`, `hashblock`, `tipheader` and `rawblock` must not give that block as the new tip.

--control: the files stay.
"""
import struct
import time

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, DIR, init, ready, relay, until, verdict
from kit.meters import submit_all
from kit.wire import Subscriber

init()
relay(0)
relay(1)
assert ready()
made = chain.empty_chain(20)
submit_all(made)
flags = (
    "--state",
    DIR / "state",
    "--blocks",
    DIR / "blocks",
    "--zmq",
    28332,
    "--on-header",
    f"echo $TESSERA_HEIGHT >> {DIR}/hook",
)
listener = Subscriber(28332)
first = Run(*flags)
assert until(lambda: first.at(made[-1]), 10)
time.sleep(1)
made += chain.empty_chain(1, made[-1])
submit_all(made[-1:])
assert until(lambda: first.at(made[-1]), 10)
time.sleep(1.5)
first.end()
if not CONTROL:
    for file in (DIR / "blocks").iterdir():
        file.unlink()
second = Run(*flags)
assert until(lambda: second.state() == "fresh", 10)
time.sleep(1)
loser = chain.mine(made[-3], tag=1)
submit_all([loser])
assert until(lambda: second.of("block"), 5)
time.sleep(1)
second.end()
hook = list(map(int, (DIR / "hook").read_text().split()))
published = [
    struct.unpack("<I", body[80:])[0] for topic, body in listener.messages if topic == "tipheader"
]
repeated = second.lines[0]["event"] == "tip"
verdict(
    hook == sorted(hook) and published == sorted(published),
    (
        f"--on-header ran for heights {hook}; tipheader gave {published}; rawblock gave the loser:"
        f" {('rawblock', loser.raw) in listener.messages}; the first line repeats the tip:"
        f" {repeated}"
    ),
)
