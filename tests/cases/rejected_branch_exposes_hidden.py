#!/usr/bin/python3
"""A block that no relay would take must not leave from the hidden address.

A spare node with laxer rules is on a branch that the relays reject. After the rejection the public
address is hijacked. --control: the spare is a peer, and not in --node-rpc.
"""
import time

from kit.bridges import give, node, node_rpc, save, start_bridge
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, DIR, output, until, verdict
from kit.neighbours import RELAYS, cut, relays

PUBLIC, HIDDEN = "127.9.0.2", "127.7.0.9"

relays()
node(9000)
node(9001, peer=8403 if CONTROL else 0, prelude="bcoin.consensus.getReward = () => 1e12;\n")
main = empty_chain(8)
bad = mine(main[-1], extra_reward=5, tag=3)
assert save(main).returncode == 0
give(9000, main)
give(9001, main)
flags = "--key", DIR / "net/pool.key", "--bind", PUBLIC, "--hidden-bind", HIDDEN
start_bridge(*flags, "--rpc", 8404, *node_rpc(9000), *(() if CONTROL else node_rpc(9001)))
time.sleep(5)
give(9001, [bad, *empty_chain(3, bad)])
assert until(lambda: "is rejected" in output("bridge"), 40)
time.sleep(10)
cut(PUBLIC, RELAYS)
exposed = until(lambda: "exposed" in output("bridge"), 40)
verdict(not exposed, f"a rejected branch exposed the hidden address: {exposed}")
