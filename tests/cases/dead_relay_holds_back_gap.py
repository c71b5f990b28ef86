#!/usr/bin/python3
"""A client behind a server tells no gap while one relay of three is dead, since that may keep the
blocks. It tells it within 40 s once that relay is back, and has denied them too.

The relays keep 100 blocks, and it has missed 600. --removed: the relay is taken off the roster
instead. --control: all three run.
"""
# Variant: --removed
import signal
import sys
import time

from kit import chain
from kit.bridges import stop
from kit.followers import Run
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, until, verdict
from kit.neighbours import RELAYS, cut
from kit.operators import add_setting, edit, lowest_block, save

SERVER, OWN = "127.8.0.2", "127.9.0.2"
init(3)
for i in range(3):
    add_setting(i, "retain_blocks = 100")
running = [relay(i) for i in range(3)]
assert ready(20, 3)
blocks = chain.empty_chain(610)
save(blocks[:10])
own = "--state", DIR / "state", "--bind", OWN, "--neighbour", f"{SERVER}:8500"
server = Run("--bind", SERVER, "--serve", f"{SERVER}:8500")
client = Run(*own)
assert until(lambda: client.at(blocks[9]), 15)
client.end()
save(blocks[10:])
assert until(lambda: server.at(blocks[-1]) and min(map(lowest_block, range(3))) > 100, 30)
cut(OWN, RELAYS)
if not CONTROL:
    stop(running[0])

client = Run(*own)
hasty = not CONTROL and until(lambda: client.of("gap"), 25)
assert until(lambda: any(line["hash"] == blocks[-1].hash for line in client.of("tip")), 15)
began = time.monotonic()
if "--removed" in sys.argv:
    edit(ROSTER, "remove", "--relay", 0)
    client.process.send_signal(signal.SIGHUP)
elif not CONTROL:
    relay(0)
told = until(lambda: client.of("gap") and client.at(blocks[-1]), 40)
gaps = [(line["from_height"], line["to_height"]) for line in client.of("gap")]
kept = min(map(lowest_block, (1, 2)))
verdict(
    not hasty and told and gaps[-1][1] < kept,
    f"{client.state()} after {time.monotonic() - began:.1f} s, with gaps {gaps} below {kept};"
    f" it told one while the relay was dead: {bool(hasty)}",
)
