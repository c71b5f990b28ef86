#!/usr/bin/python3
"""`--on-tip` runs for each tip, and a stop waits up to 8 s for the hooks.

A bridge is stopped as its unit has systemd do it, which by default signals all its processes. With
--control only the bridge gets the signal.
"""
import os
import signal
from pathlib import Path

from kit import chain
from kit.bridges import start_bridge
from kit.harness import CONTROL, output, until, verdict
from kit.meters import submit_all
from kit.neighbours import relays

relays()
made = chain.empty_chain(2)
submit_all(made[:1])
hook = "echo begun $TESSERA_HEIGHT; sleep 1.5; echo done $TESSERA_HEIGHT"
it = start_bridge("--on-tip", hook)
assert until(lambda: "done 1" in output("bridge"), 15)
submit_all(made[1:])
assert until(lambda: "begun 2" in output("bridge"), 10)
mixed = "KillMode=mixed" in Path("packaging/tessera-bridge.service").read_text().splitlines()
(os.kill if CONTROL or mixed else os.killpg)(it.pid, signal.SIGTERM)
verdict(it.wait(15) == 0 and "done 2" in output("bridge"), output("bridge").splitlines()[-2:])
