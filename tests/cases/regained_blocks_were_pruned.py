#!/usr/bin/python3
"""A relay may count as held, and sign for, only blocks that are on its disk.

Relay 0 keeps everything; relay 1 has retain_blocks = 100 and has deleted its first log. While it
is stopped, its `base` is lost, so it starts again from the genesis, as the manual says. Once it
is ready, relay 0 stops and a new client reads the last 100 blocks from relay 1 alone; then relay
1 is restarted cleanly, and must still have its tip.

--control: its whole data directory is emptied instead. --sound: nothing is damaged.
"""
import os
import shutil
import sys
import time

from kit import chain
from kit.harness import CONTROL, init, output, ready, relay, settings, submit, until, verdict
from kit.meters import submit_all
from kit.stores import data, height, logs, status, stop

TOP, KEEP = int(os.environ.get("TOP", 6000)), int(os.environ.get("KEEP", 100))
chain.START -= 20000
init()
settings(1).write_text(settings(1).read_text() + f"retain_blocks = {KEEP}\n")
relays = [relay(0), relay(1)]
assert ready()
main = chain.empty_chain(TOP)
submit_all(main)
assert until(lambda: height(1) == TOP and logs(1)[0].name != logs(0)[0].name, 20)
stop(relays[1], 1)
if CONTROL:
    shutil.rmtree(data(1))
elif "--sound" not in sys.argv:
    (data(1) / "base").unlink()
began = time.monotonic()
relays[1] = relay(1)
assert until(lambda: status(1).get("ready") and height(1) == TOP, 60), status(1)
took = time.monotonic() - began
stored = b"".join(file.read_bytes() for file in logs(1))
absent = sum(block.raw not in stored for block in main[-100:])
print(
    f"ready at {TOP} after {took:.1f} s; {absent} of the last 100 blocks are in none of its logs",
    flush=True,
)
if "--watch" in sys.argv:
    new = chain.mine(main[-1])
    began = time.monotonic()
    print("new block:", submit(new.raw).returncode, round(time.monotonic() - began, 1))
    for _ in range(8):
        time.sleep(2)
        s = status(1)
        print(s["ready"], s["tip"]["height"], s["store"], flush=True)
    print(output("relay-1")[-1500:])
    sys.exit()
again = submit(main[-1].raw).returncode
stop(relays[0], 0)
stop(relays[1], 1)
relay(1)
until(lambda: height(1) == TOP, 8)
verdict(
    not absent and height(1) == TOP,
    (
        f"relay 1 was ready at {TOP} with {absent} of the last 100 blocks not on its disk;"
        f" submitting the tip exited {again}; after a clean restart its height is"
        f" {height(1)} ({status(1).get('silent_because')!r})"
    ),
)
