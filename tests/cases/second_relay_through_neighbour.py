#!/usr/bin/python3
"""A pool behind a server gets its blocks to a second relay, although one has them already.

The mesh is cut, and ten blocks were given to relay 0 alone. Then a server starts that reaches both
relays. --control: relay 0 was not given them.
"""
from kit import neighbours as kit
from kit.bridges import cut, ports, relay_height, save
from kit.followers import padded_chain
from kit.harness import CONTROL, until, verdict
from kit.wire import follow

kit.relays()
made = padded_chain(13, 20_000)
assert save(made[:3]).returncode == 0
cut(*ports("mesh_addresses"))
if not CONTROL:
    assert until(lambda: relay_height(0) == 13 or not save(made[3:], "--relay", 0, timeout=2), 20)
follow("server", "--bind", "127.0.1.1", "--serve", "127.0.1.1:8405")
assert until(lambda: kit.tip_of("server") == made[2 if CONTROL else -1].hash, 20)
kit.cut("127.0.2.1", kit.RELAYS)
done = save(made[3:], "--bind", "127.0.2.1", "--neighbour", "127.0.1.1:8405", timeout=30)
verdict(done.returncode == 0, f"relay 1 is at {relay_height(1)} of 13; {done.stderr[-200:]}")
