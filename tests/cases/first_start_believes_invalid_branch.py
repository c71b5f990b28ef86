#!/usr/bin/python3
"""A node on a deep fork that the relays have not taken gets none of the pool's calls, from the
first moment of a bridge with no state. The relays' answers take 0.3 s to come, and the pool is
already asking. With --control it begins to ask after 4 s.
"""
import time

from kit.bridges import cut, mend, ports, save, start_bridge
from kit.chain import empty_chain, mine
from kit.harness import CONTROL, init, ready, relay, until, verdict
from kit.pools import FullerNode, after, template

main = empty_chain(30)
bad = mine(main[7], extra_reward=5, tag=3)
lax_chain = [*main[:8], bad, *empty_chain(40, bad)]
lax, sound = FullerNode(9000, lax_chain), FullerNode(9001, main)
lax.chain += [block.hash for block in lax_chain]
sound.chain += [block.hash for block in main]
init()
relay(0)
relay(1)
assert ready() and save(main).returncode == 0
cut(*ports("addresses"))
start_bridge("--rpc", 8404, *lax.flags, *sound.flags, fresh=False)
parents = []


def ask():
    try:
        parents.append(template(8404)["previousblockhash"])
    except ConnectionError:
        pass
    return parents


began = time.monotonic()
after(0.3, mend)
time.sleep(4 * CONTROL)
assert until(ask, 10)
waited = time.monotonic() - began
for _ in range(150):
    ask()
    time.sleep(0.02)
wrong = [each for each in parents if each != main[-1].hash]
verdict(not wrong, f"the first came after {waited:.1f} s, and {len(wrong)} templates were invalid")
