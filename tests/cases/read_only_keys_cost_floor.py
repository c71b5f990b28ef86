#!/usr/bin/python3
"""P4 holds for a relay with no `floor_dir` whose key's folder is read-only.

Two relays announce height 5, and both data directories are restored from height 2. Before that,
`check` must refuse to have that folder set as `floor_dir`. --control: it can be written.
--unlocked: it can be written after the restore.
"""
# Variant: --unlocked
import atexit
import subprocess
import sys

from kit.floors import start_and_back_up, stop_and_restore
from kit.harness import CONTROL, init, relay, settings, sh, until, verdict
from kit.operators import add_setting, command, headline, home, said, save, set_keys
from kit.stores import status

init()
(keys := home(0) / "keys").mkdir()
(home(0) / "relay.key").rename(keys / "relay.key")
set_keys(0, "keys/relay.key")
sh(f"mount --bind -o {'rw' if CONTROL else 'ro'} {keys} {keys}")
atexit.register(subprocess.run, ["umount", "-l", keys])
unset = settings(0).read_text()
add_setting(0, 'floor_dir = "keys"')
check = command(0, "check")
settings(0).write_text(unset)

relays, later = start_and_back_up()
save(later)
stop_and_restore(relays)
if "--unlocked" in sys.argv:
    sh(f"mount -o remount,bind,rw {keys}")
relay(0)
relay(1)
assert until(lambda: status(0).get("advertising") or "it is at height 2" in headline(0), 20)
verdict(
    not status(0)["advertising"] and check.returncode == (0 if CONTROL else 2),
    f"{headline(0)}; check: {said(check)[:200]}",
)
