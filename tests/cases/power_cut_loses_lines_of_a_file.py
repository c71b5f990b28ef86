#!/usr/bin/python3
"""With `--state`, no block is skipped however the client stops, and a power cut only repeats lines
of a file. `follow --ordered` appends to a file beside its state, catches up 1,500 blocks, and takes
three more. The power fails 3 s later. After a restart the file must connect every height in order.

--control: the client is only killed.
--plain: the lines are those of --block-events, and the client has missed only 20 blocks.
"""
# Variant: --plain
import json
import subprocess
import sys
import time

from kit import chain
from kit.followers import spans
from kit.harness import BIN, CONTROL, DIR, ROSTER, STARTED, until, verdict
from kit.neighbours import relays
from kit.operators import save
from kit.power import own_disk

PLAIN = "--plain" in sys.argv
FLAG, EVENT = ("--block-events", "block") if PLAIN else ("--ordered", "connect")


def follow():
    words = BIN / "tessera-client", "follow", "--roster", ROSTER, "--state", disk.at / "state"
    with open(disk.at / "lines", "a") as out, open(DIR / "follow.log", "a") as log:
        STARTED.append(
            subprocess.Popen([*words, FLAG], stdout=out, stderr=log, start_new_session=True)
        )
    return STARTED[-1]


def told():
    texts = (disk.at / "lines").read_text().replace("\0", "").split("\n")[:-1]
    lines = [json.loads(text) for text in texts if text.count('{"event"') == 1]
    return {line["height"] for line in lines if line["event"] == EVENT}


def give(*some):
    save(some, timeout=60)
    assert until(lambda: some[-1].height in told(), 60)


relays()
disk = own_disk()
blocks = chain.empty_chain(26 if PLAIN else 1510)
save(blocks[:1])
client = follow()
time.sleep(2)
give(blocks[1])
client.terminate()
client.wait()
disk.arm()

save(blocks[2:-4], timeout=60)
client = follow()
for block in blocks[-4:-1]:
    give(block)
time.sleep(3)
owed = {block.height for block in blocks[1:]}
assert owed - told() == {blocks[-1].height}
if not CONTROL:
    disk.cut()
client.kill()
client.wait()
assert disk.restore() == "synced"

follow()
give(blocks[-1])
until(lambda: owed <= told(), 10)
verdict(owed <= told(), f"heights with no `{EVENT}` line in the file: {spans(owed - told())}")
