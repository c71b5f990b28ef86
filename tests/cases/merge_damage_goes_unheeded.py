#!/usr/bin/python3
"""Damage that a merge of the coin database meets is logged and mended, without waiting for the
scrub.

One bit of a table flips just after a pass of the scrub; with a year of blocks the next is days
away. The relay then takes blocks until that table is due for a merge.

--control flips nothing.
"""
import os
import time

from kit import chain
from kit.disks import await_rest, grow, tables
from kit.harness import CONTROL, init, output, ready, relay, submit, until, verdict
from kit.meters import child, like_tessera
from kit.stores import flip, height, padded, scrub

init()
like_tessera()
relays = relay(0), relay(1)
assert ready()
tip = grow(chain.GENESIS, 14)
for _ in range(30):  # These lengthen the scrub's pass, and so its rest.
    tip = padded(tip, 3_900_000)
    assert submit(tip.raw).returncode == 0
await_rest(child(relays[0], "tessera-slow"))
assert until(lambda: scrub(0)["blocks_in_pass"] == tip.height, 90)
passes = scrub(0)["passes"]
assert until(lambda: scrub(0)["passes"] > passes, 120)
table = max(tables(0).items(), key=lambda each: each[1])[0]
opened = os.open(table, os.O_RDONLY)  # A new database has the same names.
if not CONTROL:
    flip(table, table.stat().st_size * 3 // 4)
for _ in range(12):
    if os.fstat(opened).st_nlink:
        tip = grow(tip, 2)
        time.sleep(2)
assert scrub(0)["passes"] == passes + 1, "the scrub came again too soon"
counted, logged = scrub(0)["faults_found"] > 0, "is damaged" in output("relay-0")
in_use = os.fstat(opened).st_nlink > 0
tip = grow(tip, 1)
verdict(
    not in_use and counted == logged != CONTROL and height(0) == tip.height,
    f"the table is still in use: {in_use}; counted: {counted}; logged: {logged}",
)
