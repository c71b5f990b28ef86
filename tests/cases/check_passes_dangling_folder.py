#!/usr/bin/python3
"""`check` must refuse a `floor_dir` that cannot be written, and a `data_dir` that `run` refuses.
Each is a symbolic link to a folder on a disk that is not mounted.

With --control the folder is there.
"""
import re

from kit.harness import CONTROL, DIR, ready, relay, settings, verdict
from kit.operators import command, headline, home, network, stop

network(2)
relay(1)
plain, faults = re.sub("data_dir = .*\n", "", settings(0).read_text()), []
for key in "floor_dir", "data_dir":
    (home(0) / key).symlink_to(DIR / "disk" / key)
    if CONTROL:
        (DIR / "disk" / key).mkdir(parents=True)
    settings(0).write_text(f'{plain}{key} = "{key}"\n')
    checked, process = command(0, "check").returncode, relay(0)
    if ready(6) != (checked == 0):
        faults.append(f"{key}: check exits {checked}, and then: {headline(0)}")
    stop(process)
verdict(not faults, "; ".join(faults) or "check and run agree")
