#!/usr/bin/python3
"""`follow` prints one JSON object a line, and with `--state` a restart brings the lines that were
never written; `seq` rises by one.

Standard output is appended to a file, whose small disk fills. `follow` exits with 2, room is made,
and it is started again. --control: it is stopped, and the disk never fills.
"""
import json
import subprocess
import time

from kit import chain
from kit.harness import BIN, CONTROL, DIR, ROSTER, STARTED, sh, until, verdict
from kit.meters import submit_all
from kit.neighbours import relays

relays()
submit_all(chain.empty_chain(100))
lines = DIR / "out/lines"
sh(f"mkdir {DIR}/out && mount -t tmpfs -o size={'1m' if CONTROL else '8k'} tmpfs {DIR}/out")


def follow():
    words = "follow", "--roster", ROSTER, "--state", DIR / "state", "--ordered", "--from", "1"
    out = open(lines, "a")
    STARTED.append(
        subprocess.Popen([BIN / "tessera-client", *words], stdout=out, start_new_session=True)
    )
    until(lambda: STARTED[-1].poll() is not None or '"seq":100}' in lines.read_text(), 10)
    time.sleep(1)
    STARTED[-1].terminate()
    return STARTED[-1].wait()


assert follow() == (0 if CONTROL else 2)
sh(f"mount -o remount,size=1m {DIR}/out")
assert follow() == 0
connected, torn = set(), []
for text in lines.read_text().splitlines():
    try:
        if (line := json.loads(text))["event"] == "connect":
            connected.add(line["height"])
    except ValueError:
        torn.append(text)
sh(f"umount -l {DIR}/out")
lost = set(range(1, 101)) - connected
verdict(not lost, f"heights with no readable connect: {sorted(lost)}; torn lines: {torn}")
