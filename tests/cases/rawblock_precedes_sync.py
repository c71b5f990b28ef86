#!/usr/bin/python3
"""A bridge syncs each tip before `rawblock` tells of it, so a restart publishes no lower one (P6).

Its syncs are slow, and a power cut takes what was not synced. It then hears only a relay that lags.
--control leaves the disk quick.
"""
import atexit
import time

from kit import chain
from kit.bridges import cut, ports, relay_height, save, start_bridge, stop
from kit.disks import SLOW, slow_syncs
from kit.harness import CONTROL, DIR, ROSTER, output, sh, start, until, verdict
from kit.neighbours import relays
from kit.operators import cut_link
from kit.pools import subscribe
from kit.power import Disk
from kit.tcp import listens

blocks, told = chain.empty_chain(5), []


def note(topic, body):
    told.extend(b.height for b in blocks if topic == "rawblock" and b.raw == body)


(DIR / "state").mkdir()
disk = Disk(DIR / "state")
atexit.register(sh, f"umount -l {disk.at}")
disk.arm()
relays(3)
flags = "--state", DIR / "state", "--zmq", "tcp://127.0.0.1:28332"
assert save(blocks[:1]).returncode == 0
bridge = start("first", "tessera-client", "bridge", "--roster", ROSTER, *flags, env=slow_syncs(10))
assert until(lambda: "at height 1" in output("first"), 20)
subscribe(28332, note)
time.sleep(2)
if not CONTROL:
    SLOW.touch()
for block in blocks[1:]:
    assert save([block]).returncode == 0
    if block.height == 3:
        assert until(lambda: relay_height(2) == 3, 20)
        cut_link(0, 2)
        cut_link(1, 2)
        sh(
            "nft 'add table inet far; add chain inet far in { type filter hook input priority 0; };"
            f" add rule inet far in udp dport {ports('addresses')[2]} drop'"
        )
until(lambda: 5 in told, 2)
before, logged = list(told), output("first").count("at height")
disk.cut()
stop(bridge)
SLOW.unlink(missing_ok=True)
assert disk.restore() == "synced"
cut(*ports("addresses")[:2])
start_bridge(*flags, fresh=False)
assert until(lambda: listens("127.0.0.1", 28332), 10)
subscribe(28332, note)
sh("nft delete table inet far")
time.sleep(8)
assert relay_height(2) == 3
verdict(
    told == sorted(set(told)),
    f"rawblock told {before} with the log at {logged}, and after the restart {told[len(before):]}",
)
