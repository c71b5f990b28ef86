#!/usr/bin/python3
"""With the signers out of reach, `roster remove` on each relay's own file and a reload must shut a
member out.

The robbed pool was added by a signed edition that was reloaded at one relay, and the error must
name the way on. With --lapsed it is an original member, but the files still hold an unsigned
addition that an edition has long replaced. --control gives every relay the newest file first.
"""
# Variant: --lapsed
import shutil
import sys

from kit.harness import CONTROL, DIR, ROSTER, ready, relay, verdict
from kit.operators import command, edit, keygen, network, own, publish, reload, said, tool

LAPSED = "--lapsed" in sys.argv
network(3, signed=True)
for i in range(3):
    relay(i)
assert ready(20, 3)
trial = keygen(DIR / "trial.key")
for i in range(3 * LAPSED):
    edit(own(i), "add-pool", "--pool", "trial", "--key", trial)
    reload(i)
edit(ROSTER, "add-pool", "--pool", "south", "--key", keygen(DIR / "south.key"))
publish(0, range(3))
for i in range(3):
    if CONTROL:
        shutil.copy(ROSTER, own(i))
    reload(i)  # Each file is acceptable as it is.

robbed, refusals = "pool-0" if LAPSED else "south", []
for i in range(3):
    removal = "roster", "remove", "--pool", robbed, "--roster", own(i)
    steps = [tool(*removal)]
    if "roster export" in steps[0].stderr:
        own(i).write_text(command(i, "roster", "export").stdout)
        steps = [tool(*removal)]
    steps.append(command(i, "reload"))
    refusals += [said(step) for step in steps if step.returncode]
still = [i for i in range(3) if f'"{robbed}"' in command(i, "roster", "export").stdout]
verdict(not still, f"relays {still} still accept the robbed pool; {refusals[:1]}")
