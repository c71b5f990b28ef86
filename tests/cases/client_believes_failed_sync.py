#!/usr/bin/python3
"""A client whose disk failed once, and that then ran well, starts after a reboot and repeats its
last tip.

Its thin volume is full while it stores 200 headers, so the sync fails and `follow` exits. With room
again it is restarted, and follows ten more blocks. Then the host reboots cleanly.

--control never fills the volume.
"""
import signal
import time

from kit import chain
from kit.disks import ThinDisk
from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    events,
    init,
    output,
    ready,
    relay,
    start,
    until,
    verdict,
)
from kit.meters import submit_all


def follow(label):
    return start(
        label, "tessera-client", "follow", "--roster", ROSTER, "--state", disk.at / "state"
    )


def reaches(label, height):
    return until(lambda: height in [tip["height"] for tip in events(label, "tip")], 10)


disk = ThinDisk(DIR / "disk")
init()
relay(0)
relay(1)
assert ready()
made = chain.empty_chain(211)
submit_all(made[:1])
client = follow("first")
assert reaches("first", 1)
time.sleep(1)
client.send_signal(signal.SIGSTOP)
submit_all(made[1:201])
if not CONTROL:
    disk.fill_pool()
client.send_signal(signal.SIGCONT)
assert until(lambda: client.poll() is not None or made[200].hash in output("first"), 15)
client.terminate()
client.wait()
disk.free_pool()
client = follow("second")
assert reaches("second", 201)
submit_all(made[201:])
assert reaches("second", 211)
client.terminate()
assert client.wait() == 0
disk.reboot()
client = follow("third")
verdict(
    reaches("third", 211),
    f"the first run ended with '{output('first').splitlines()[-1]}'; after the reboot the exit code"
    f" is {client.poll()}: {output('third').splitlines()[0]}",
)
