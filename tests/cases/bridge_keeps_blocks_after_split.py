#!/usr/bin/python3
"""A bridge gives the relays every block of its node's best chain that they lack (K17), also one
that a relay once showed it.

Three relays. Relay 0 and the bridge are cut off from relays 1 and 2, while 20 blocks come by
relay 0 and the node takes them. Relay 0 goes down, and the cut ends. The node then mines one
more block. Relays 1 and 2 must get the chain. --control has 6 blocks.

--disks: there is no cut; all relays are restored from a backup that is 20 blocks old.

--restart: only one block comes by relay 0, and the bridge is restarted with its state before the
cut ends.
"""
import json
import re
import shutil
import sys
import time

from kit.harness import (
    CONTROL,
    DIR,
    ROSTER,
    blocks,
    init,
    output,
    ready,
    relay,
    run,
    settings,
    sh,
    start,
    submit,
    until,
    verdict,
)
from kit.peer_node import PeerNode

count, disks = 6 if CONTROL else 1 if "--restart" in sys.argv else 20, "--disks" in sys.argv
init(3)
relays = [relay(i) for i in range(3)]
assert ready(relays=3)


def status(i):
    return json.loads(run("tessera-relay", "status", "--config", settings(i), "--json").stdout)


def stop(i):
    relays[i].terminate()
    relays[i].wait()


def data(i):
    return DIR / f"net/relay-{i}/data"


def run_bridge():
    return start(
        "bridge",
        "tessera-client",
        "bridge",
        "--roster",
        ROSTER,
        "--bind",
        "127.0.0.9",
        "--state",
        DIR / "state",
    )


first = run_bridge()
assert until(lambda: "fresh" in output("bridge"), 10)
node = PeerNode()
node.connect()
chain = list(blocks(1000, 1 + count + 1))
assert submit(chain[0][1]).returncode == 0 and until(lambda: node.tip() == chain[0][0], 5)
time.sleep(0.5)

if disks:
    for i in range(3):
        shutil.copytree(data(i), DIR / f"backup-{i}")
else:
    (_, mesh), *others = re.findall(
        r'(?m)^addresses = \["127.0.0.1:(\d+).*\nmesh_addresses = \["127.0.0.1:(\d+)',
        ROSTER.read_text(),
    )
    sh(
        "nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }; add"
        f" rule inet t in udp sport {mesh} drop; add rule inet t in udp dport {mesh} drop; add rule"
        f" inet t in ip saddr 127.0.0.9 udp dport {{ {others[0][0]}, {others[1][0]} }} drop'"
    )
for block, raw in chain[1:-1]:
    (DIR / "block").write_bytes(raw)
    run(
        "tessera-client",
        "submit",
        "--roster",
        ROSTER,
        *([] if disks else ["--relay", 0, "--timeout", 0.3]),
        DIR / "block",
    )
    assert until(lambda: node.tip() == block, 5)
if disks:
    for i in range(3):
        stop(i)
        shutil.rmtree(data(i))
        (DIR / f"backup-{i}").rename(data(i))
    for i in range(3):
        relay(i)
else:
    stop(0)
    if "--restart" in sys.argv:
        time.sleep(1.5)
        first.terminate()
        first.wait()
        run_bridge()
        time.sleep(1)
        node.connect()
    sh("nft flush chain inet t in")
time.sleep(3)
node.take(chain[-1][1])
good = until(lambda: all(status(i)["tip"]["hash"] == chain[-1][0] for i in (1, 2)), 60)
told = [line[24:] for line in output("bridge").split("\n") if "status:" in line or "saved" in line][
    -3:
]
verdict(
    good,
    (
        f"after up to 60 s the node is at height {len(node.chain) - 1}, and relays 1 and 2 at"
        f" {[status(i)['tip']['height'] for i in (1, 2)]} {status(1)['silent_because']};"
        " the bridge:"
        f" {told}"
    ),
)
