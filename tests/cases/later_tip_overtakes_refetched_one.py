#!/usr/bin/python3
"""With --state, the first `tip` line repeats the last run's tip, once its file is on disk.

That block is large, its file was moved away, and small ones have followed. --control leaves it.
"""
from kit import chain
from kit.followers import Run, host_on_line, padded, relays_for_other_hosts
from kit.harness import CONTROL, DIR, until, verdict
from kit.meters import submit_all

FLAGS = "--state", DIR / "state", "--blocks", DIR / "blocks"

relays_for_other_hosts()
host = host_on_line(0, 8, "3kb")
blocks = [padded(chain.GENESIS, 200_000)]
submit_all(blocks)
first = Run(*FLAGS, before=host)
assert until(lambda: first.at(blocks[0]), 15)
first.end()
if not CONTROL:
    (DIR / f"blocks/{blocks[0].hash}.raw").unlink()
blocks += [padded(blocks[0], 1)]
submit_all(blocks[1:])
second = Run(*FLAGS, before=host)
assert until(lambda: second.at(blocks[-1]), 15)
kinds = "tip", "status"
told = [line.get("height", line.get("state")) for line in second.lines if line["event"] in kinds]
verdict(told == [1, 2, "fresh"], f"it told {told}")
