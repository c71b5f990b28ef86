#!/usr/bin/python3
"""In a hijack, relays that have fallen behind get a pool's blocks by its hidden address (K17, K33).

Relays 1 and 2 miss three blocks. Relay 0 goes down, and they come back. The public address is
hijacked, the bridge restarts, and the pool mines on. --control leaves out the hijack.
"""
import time

from kit import neighbours as kit
from kit.bridges import call, node, relay_height, relay_status, save, start_bridge, tail
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, output, relay, until, verdict

running = kit.relays(3)
made = empty_chain(6)
flags = ["--key", DIR / "net/pool.key", "--state", DIR / "state", "--rpc", 8404]
flags += ["--bind", "127.0.2.1", "--hidden-bind", "127.0.3.1"]
pool = start_bridge(*flags, label="before")
node(9000, 8403)
assert save(made[:2]).returncode == 0
kit.stop(running[1])
kit.stop(running[2])
save(made[2:5], timeout=3)
assert until(lambda: call(9000, "getblockcount") == 5, 30)
kit.stop(pool)
if not CONTROL:
    kit.cut("127.0.2.1", kit.RELAYS)
kit.stop(running[0])
relay(1)
relay(2)
assert until(lambda: relay_status(1).get("ready") and relay_status(2).get("ready"), 20)
start_bridge(*flags, fresh=False)
assert until(lambda: "is connected" in output("bridge") and "route: " in output("bridge"), 60)
call(8404, "submitblock", made[-1].raw.hex())
good = until(lambda: time.sleep(0.5) or relay_height(1) == len(made), 45)
verdict(good, f"relay 1 is at {relay_height(1)} of {len(made)}; {tail('bridge', 1)}")
