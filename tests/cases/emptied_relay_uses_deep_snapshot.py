#!/usr/bin/python3
"""An emptied relay need not replay what lies below a snapshot that is `retain_blocks` deep. That
replay would take over 10 s.
"""
import re
import shutil

from kit import chain
from kit.harness import DIR, ready, relay, settings, verdict
from kit.meters import submit_all
from kit.operators import add_setting, command, height, home, lowest_block, network, own, soon, stop
from kit.stores import padded

network(2)
add_setting(1, "retain_blocks = 100")
relays = [relay(i) for i in range(2)]
assert ready(20)
large = chain.run_of(40, chain.GENESIS, lambda last: padded(last, 900_000))
submit_all(large + chain.empty_chain(100, large[-1]), "--key", DIR / "net/pool.key")
assert command(0, "snapshot", "--update-roster", "--block", large[-1].hash).returncode == 0
shutil.copy(own(0), own(1))

for each in relays:
    stop(each)
settings(0).write_text(re.sub(r"uplink_mbit.*\n", "", settings(0).read_text()))
add_setting(0, "uplink_mbit = 25")
shutil.rmtree(home(1) / "data")
relays = [relay(i) for i in range(2)]
assert soon(lambda: height(1) == 140, 60)
verdict(lowest_block(1) == 41, f"relay 1 keeps blocks from {lowest_block(1)}")
