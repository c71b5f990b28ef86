#!/usr/bin/python3
"""P8: a relay knows that all its peers are ahead, also if their blocks are far easier than its own.

The validators judge difficulty. Relay 0 misses three such blocks, and then gets only heartbeats. A
client reaches only relay 0. --control: the blocks are as hard as before.
"""
import time

from kit import chain
from kit.bridges import cut, mend, ports
from kit.core_rpc import CoreRpc
from kit.followers import Run
from kit.harness import CONTROL, init, ready, relay, set_chain, sh, until, verdict
from kit.operators import headline, height, save
from kit.retargets import grow

HARD, EASY = 0x1F7FFFFF, 0x207FFFFF
CLIENT, POOL, HEARTBEAT = "127.9.0.2", "127.7.0.2", 0x40
chain.START = int(time.time()) - 10
init(3)
set_chain(difficulty="validator", max_difficulty_step=0)
for i in range(3):
    CoreRpc(9100 + i).validates_for(i)
    relay(i)
assert ready(20, 3)
save(old := grow(chain.GENESIS, 5, 1, HARD))
served, mesh = ports("addresses"), ports("mesh_addresses")


def drop(rule):
    sh(f"nft 'add rule inet t in {rule} drop'")


sh("nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }'")
drop(f"ip saddr {CLIENT} udp dport {{ {served[1]}, {served[2]} }}")
drop(f"ip saddr {POOL} udp dport {served[0]}")
client = Run("--bind", CLIENT, "--relays-only")
assert until(lambda: client.at(old[-1]), 15)
drop(f"udp dport {mesh[0]} @th,72,8 != {HEARTBEAT}")
cut(mesh[0])
save(grow(old[-1], 3, 1, HARD if CONTROL else EASY), "--bind", POOL)
mend()
time.sleep(6)
wrong = until(lambda: client.state() == "fresh", 2)
assert height(0) == 5
verdict(not wrong, f"the client is {client.state()}, and {headline(0)}")
