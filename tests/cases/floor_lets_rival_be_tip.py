#!/usr/bin/python3
"""K1, B6: with --state a tip moves only to strictly more work, across restarts too.

Two relays, whose mesh is cut, end a race on different tips A and B. A bridge that reaches relay
0 has told of A, with a full disk. It restarts, and reaches only relay 1.
--control: the disk has room.
"""
import signal
import subprocess
import time

from kit import chain
from kit.bridges import cut, mend, ports, relay_status, save, start_bridge, stop
from kit.harness import CONTROL, DIR, init, ready, relay, sh, verdict
from kit.wire import relay_address

init()
relay(0)
relay(1)
assert ready()
(disk := DIR / "disk").mkdir()
sh(f"mount -t tmpfs -o size=2m,mode=700 tmpfs {disk}")
made = chain.empty_chain(110)
rival = chain.mine(made[-2], tag=1)
assert save(made[:10]).returncode == 0
flags = (
    "--state",
    disk / "state",
    "--on-newest-tip",
    f"echo $TESSERA_HEIGHT:$TESSERA_HASH >> {DIR}/tips",
)
it = start_bridge(*flags)
time.sleep(2)
if not CONTROL:
    subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, stderr=subprocess.DEVNULL)
assert save(made[10:-1]).returncode == 0
mesh, port = ", ".join(map(str, ports("mesh_addresses"))), [relay_address(i)[1] for i in (0, 1)]
time.sleep(1)
sh("nft 'add table inet m; add chain inet m in { type filter hook input priority 0; }'")
sh(f"nft 'add rule inet m in udp dport {{ {mesh} }} drop'")
cut(port[1])
save(made[-1:], timeout=2)
time.sleep(1)
stop(it, signal.SIGTERM)
mend()
cut(port[0])
save([rival], timeout=2)
assert [relay_status(i)["tip"]["hash"] for i in (0, 1)] == [made[-1].hash, rival.hash]
it = start_bridge(*flags, fresh=False)
time.sleep(6)
stop(it)
sh(f"umount {disk}")
tips = [t[:12] for t in (DIR / "tips").read_text().split()]
verdict(
    len({t for t in tips if t.startswith("110:")}) == 1, f"the hook's last tips were {tips[-3:]}"
)
