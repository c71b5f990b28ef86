#!/usr/bin/python3
"""`report` must not say that every relay had every block in time while a running relay, which its
peers hear, has lacked them for over 10 s. Relay 2's disk is full. Then it is mended and restarted,
and gets the blocks 15 s late, which the report must not forget either.

With --control the disk has room.
"""
import subprocess
import time

from kit import chain
from kit.harness import CONTROL, ready, relay, sh, verdict
from kit.operators import ask, headline, height, home, network, save, stop
from kit.stores import padded

network(3)
disk = home(2) / "data"
disk.mkdir(exist_ok=True)
sh(f"mount -t tmpfs -o size=64m,mode=700 tmpfs {disk}")
relays = [relay(i) for i in range(3)]
assert ready(relays=3)
blocks = chain.run_of(6, chain.GENESIS, lambda last: padded(last, 900_000))
save(blocks[:1])
time.sleep(1)
if not CONTROL:
    subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, capture_output=True)
save(blocks[1:])
time.sleep(15)


def look():
    report = ask(0, "report")
    return report["p1_percent"], report["relays"]


lacking, state, during = 6 - height(2), headline(2), look()
stop(relays[2])
(disk / "filler").unlink(missing_ok=True)
relays[2] = relay(2)
assert ready(relays=3)
time.sleep(5)
after = look()
stop(relays[2])
sh(f"umount -l {disk}")
assert CONTROL == (lacking == 0)
verdict(
    CONTROL == (during[0] == 100) == (after[0] == 100),
    f"{state}. It lacks {lacking} of 6 blocks after 15 s. p1_percent and relays: {during}; after"
    f" its restart: {after}",
)
