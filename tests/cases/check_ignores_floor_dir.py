#!/usr/bin/python3
"""`check` judges as `run` does, and tries the folders. That must include floor_dir.

A: the key's folder is read-only, as under the unit of an earlier release. `check` must say so.
B: the floor's copy belongs to root, as after one run by hand. `check` and `run` must agree.
--control: the folder is writable, and the copy is the relay's.
"""
import subprocess

from kit.harness import BIN, CONTROL, DIR, ready, relay, settings, sh, until, verdict
from kit.operators import home, is_ready, network, said, set_keys, stop

network(1)
USER = ["setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups"]
keys = home(0) / "keys"
keys.mkdir()
(home(0) / "relay.key").rename(keys / "relay.key")
set_keys(0, "keys/relay.key")
sh(f"chmod 755 {DIR} {DIR}/net; chown -R 65534 {home(0)}")


def check():
    command = [*USER, BIN / "tessera-relay", "check", "--config", settings(0)]
    return subprocess.run(command, capture_output=True, text=True)


if not CONTROL:
    sh(f"mount --bind {keys} {keys} && mount -o remount,bind,ro {keys}")
read_only = check()
process = relay(0, before=USER)
assert ready(relays=1)
stop(process)
kept = any(keys.glob("floor-*"))
if not CONTROL:
    sh(f"umount {keys}")

process = relay(0, before=USER)
assert ready(relays=1)
stop(process)
if not CONTROL:
    sh(f"chown 0 {keys}/floor-* && chmod 600 {keys}/floor-*")
unreadable = check()
process = relay(0, before=USER)
assert until(lambda: process.poll() is not None or is_ready(0), 10)
verdict(
    (kept or "floor_dir" in read_only.stdout) and unreadable.returncode == (process.poll() or 0),
    f"A: a copy is kept: {kept}; {said(read_only)}. B: {said(unreadable)}; run: {process.poll()}",
)
