#!/usr/bin/python3
"""With `--state`, no block is skipped however the client stops. `follow --ordered` appends to a
file on a thin volume, whose pool is full while 200 blocks come. The file's sync fails, and the
client exits with code 2. With room again it is restarted, and follows ten more blocks. Then the
host reboots cleanly. The file must connect every height.

--control: the pool is never full.
--plain: the lines are those of --block-events.
"""
import json
import signal
import subprocess
import sys
import time

from kit import chain
from kit.disks import ThinDisk
from kit.followers import spans
from kit.harness import BIN, CONTROL, DIR, ROSTER, STARTED, output, until, verdict
from kit.neighbours import relays
from kit.operators import save

PLAIN = "--plain" in sys.argv
FLAG, EVENT = ("--block-events", "block") if PLAIN else ("--ordered", "connect")


def follow():
    words = BIN / "tessera-client", "follow", "--roster", ROSTER, "--state", DIR / "state"
    with open(disk.at / "lines", "a") as out, open(DIR / "follow.log", "a") as log:
        STARTED.append(
            subprocess.Popen([*words, FLAG], stdout=out, stderr=log, start_new_session=True)
        )
    return STARTED[-1]


def told():
    texts = (disk.at / "lines").read_text().replace("\0", "\n").split("\n")[:-1]
    whole = [text for text in texts if text.startswith('{"event"') and text.endswith("}")]
    return {line["height"] for line in map(json.loads, whole) if line["event"] == EVENT}


def give(*some):
    save(some, timeout=60)
    assert until(lambda: some[-1].height in told(), 20)


relays()
disk = ThinDisk(DIR / "disk")
blocks = chain.empty_chain(212)
save(blocks[:1])
client = follow()
time.sleep(2)
give(blocks[1])
time.sleep(1.5)
client.send_signal(signal.SIGSTOP)
save(blocks[2:202], timeout=60)
if not CONTROL:
    disk.fill_pool()
client.send_signal(signal.SIGCONT)
until(lambda: client.poll() is not None, 8)
client.terminate()
first = client.wait()
disk.free_pool()

client = follow()
give(*blocks[202:])
time.sleep(1.5)
client.terminate()
assert client.wait() == 0
disk.reboot()
lost = {block.height for block in blocks[1:]} - told()
verdict(
    not lost,
    f"the first run's exit code was {first}: {output('follow').strip()[-120:]!r}; heights with no"
    f" `{EVENT}` line in the file: {spans(lost)}",
)
