#!/usr/bin/python3
"""B1, B3: a valid block is saved, also if it has lost a race.

Each relay asks a real bcoin, which validates only what becomes its tip.
--control: the relays use their built-in rules.
"""
from kit import chain
from kit.bridges import node, validate_by
from kit.harness import CONTROL, init, known_bug, ready, relay, verdict
from kit.operators import said, save, send

known_bug("bridge-12")
init()
for i in () if CONTROL else (0, 1):
    node(9100 + i)
    validate_by(i, 9100 + i)
relay(0)
relay(1)
assert ready(20)
save(main := chain.empty_chain(4), timeout=30)
result = send([chain.mine(main[-2], tag=2)], timeout=5)
verdict(result.returncode == 0, said(result))
