#!/usr/bin/python3
"""A power cut only repeats lines of a file, and each line is JSON. `follow --ordered` appends to a
file beside its state. Five times the power fails just after a few blocks, and the client is started
again. Each line that holds an event must then be readable.

--control: the client is only killed.
"""
import json
import subprocess
import time

from kit import chain
from kit.harness import BIN, CONTROL, DIR, ROSTER, STARTED, until, verdict
from kit.neighbours import relays
from kit.operators import save
from kit.power import own_disk


def follow():
    words = BIN / "tessera-client", "follow", "--roster", ROSTER, "--state", disk.at / "state"
    with open(disk.at / "lines", "a") as out, open(DIR / "follow.log", "a") as log:
        STARTED.append(
            subprocess.Popen([*words, "--ordered"], stdout=out, stderr=log, start_new_session=True)
        )
    time.sleep(2.5)
    return STARTED[-1]


def is_json(text):
    try:
        return bool(json.loads(text))
    except ValueError:
        return False


relays()
disk = own_disk()
blocks = chain.empty_chain(16)
save(blocks[:1])
client = follow()
for first in range(1, len(blocks), 3):
    for block in blocks[first : first + 3]:
        save([block])
        assert until(lambda: block.hash in (disk.at / "lines").read_text(), 10)
    if not CONTROL:
        disk.cut()
    client.kill()
    client.wait()
    disk.restore()
    disk.arm()
    client = follow()
texts = (disk.at / "lines").read_text().split("\n")[:-1]
spoilt = [text for text in texts if '"event"' in text and not is_json(text)]
verdict(
    not spoilt,
    f"{len(spoilt)} lines are no JSON: {[(text.count(chr(0)), text[-40:]) for text in spoilt]}",
)
