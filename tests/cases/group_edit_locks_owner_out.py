#!/usr/bin/python3
"""An edit keeps who may read the roster, or fails. It belongs to the relay's user and to a group of
administrators, with mode 660, and one of those edits it. With --control root does.
"""
import os
import shutil
import subprocess

from kit.harness import BIN, CONTROL, DIR, ROSTER, init, verdict
from kit.operators import keygen


def as_user(uid, group, *words):
    line = "setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={group}", *words
    return subprocess.run(line, capture_output=True).returncode


init(2)
DIR.chmod(0o755)
for path, mode in (ROSTER.parent, 0o770), (ROSTER, 0o660):
    os.chown(path, 1002, 2000)
    path.chmod(mode)
words = "roster", "add-pool", "--pool", "x", "--key", keygen(DIR / "x.key"), "--roster", ROSTER
code = as_user(0 if CONTROL else 1001, 2000, shutil.copy(BIN / "tessera-relay", DIR), *words)
reads = as_user(1002, 1002, "cat", ROSTER) == 0
os.chown(ROSTER, 1001, 0)
ROSTER.chmod(0o600)
own = "roster", "add-pool", "--pool", "y", "--key", keygen(DIR / "y.key"), "--roster", ROSTER
assert as_user(1001, 2000, DIR / "tessera-relay", *own) == 0, "a group with no rights loses none"
verdict(
    reads and code == (0 if CONTROL else 2),
    f"the edit exits {code}; the former owner can read the roster: {reads}",
)
