#!/usr/bin/python3
"""P2, and "a reload refuses whatever would stop the next start".

Each relay in turn gets its key from a read-only folder, by a reload, and the operator goes on only
if `reload` and `status --wait` exit with 0. The next block must reach a client.
--control: the folder can be written.
"""
import atexit
import shutil
import subprocess
import time

from kit import chain
from kit.followers import Run
from kit.harness import CONTROL, init, ready, relay, sh, verdict
from kit.operators import command, headline, home, save, set_keys, soon

init()
relay(0)
relay(1)
assert ready()
main = chain.empty_chain(3)
save(main[:2])
client = Run()
assert soon(lambda: client.at(main[1]), 10)
exits = []
for i in range(2):
    (secrets := home(i) / "secrets").mkdir()
    shutil.copy(home(i) / "relay.key", secrets)
    if not CONTROL:
        sh(f"mount --bind -o ro {secrets} {secrets}")
        atexit.register(subprocess.run, ["umount", "-l", secrets])
    set_keys(i, "secrets/relay.key")
    exits += [command(i, "check").returncode, command(i, "reload").returncode]
    time.sleep(3)
    exits.append(command(i, "status", "--wait", 5).returncode)
    if any(exits):
        break
save(main[2:])
verdict(
    soon(lambda: client.at(main[2]), 10),
    f"check, reload, status gave {exits}; {headline(0)}; client: {client.lines[-2:]}",
)
