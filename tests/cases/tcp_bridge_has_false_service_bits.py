#!/usr/bin/python3
"""A bridge's service bits say what the relays hold, also if it reaches them by TCP.

The relays keep 300 of 1,000 blocks, so the bridge must not claim NODE_NETWORK. With --control its
UDP is not blocked.

--echo: it runs from before the pruning, and it and another cut-off server are each other's
neighbours. Word of where the blocks begin is asked anew after 20 blocks and 20 s.
"""
# Variant: --echo
import struct
import sys
import time

from kit import chain
from kit.bridges import save, start_bridge
from kit.harness import CONTROL, init, ready, relay, settings, until, verdict
from kit.neighbours import RELAYS, cut
from kit.operators import lowest_block
from kit.peer_node import PeerNode
from kit.tcp import PORT, volunteer

BRIDGE, SERVER, NODE_NETWORK, LIMITED = "127.0.2.1", "127.0.4.1", 1, 1024

init()
for i in range(2):
    settings(i).write_text("retain_blocks = 300\n" + settings(i).read_text())
    relay(i)
assert ready(20)
ECHO = "127.0.6.1" if "--echo" in sys.argv else None
blocks = chain.empty_chain(1100)
assert save(blocks[: 300 if ECHO else 1000]).returncode == 0
assert ECHO or until(lambda: min(map(lowest_block, range(2))) > 1, 20)
volunteer("server", SERVER)
flags = ["--neighbour", f"tcp://{SERVER}:{PORT}"]
if not CONTROL:
    cut(BRIDGE, RELAYS)
if ECHO:
    cut(ECHO, RELAYS)
    flags = ["--neighbour", f"{SERVER}:8405"]
    volunteer("echo", ECHO, "--bind", ECHO, "--neighbour", f"{BRIDGE}:8405", *flags)
    flags += ["--neighbour", f"{ECHO}:8405", "--serve", f"{BRIDGE}:8405"]
start_bridge("--bind", BRIDGE, *flags)


def bits():
    node = PeerNode(follows=False)
    node.connect()
    assert until(lambda: "version" in dict(node.heard), 10)
    time.sleep(1)
    return struct.unpack_from("<Q", dict(node.heard)["version"], 4)[0]


if ECHO:
    time.sleep(8)
    assert bits() & NODE_NETWORK and save(blocks[300:1000]).returncode == 0
    for first in 1000, 1050:
        time.sleep(21)
        assert save(blocks[first : first + 50]).returncode == 0
good = until(lambda: bits() & (NODE_NETWORK | LIMITED) == LIMITED, 20)
verdict(good, f"service bits {bits():#x}; the relays' blocks begin at {lowest_block(0)}")
