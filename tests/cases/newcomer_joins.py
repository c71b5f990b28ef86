#!/usr/bin/python3
"""The commands of docs/nodes.md, five at most, have bcoin following, with UDP open or blocked.

They are run as they stand, in a folder that has only the program and a roster. The shell's `bcoin`
is the real one, told to keep to regtest and to this host.
"""
# Variant: UDP=blocked
import os
import re
import shutil
import subprocess
from pathlib import Path

from kit import chain
from kit.bridges import save
from kit.followers import relays_for_other_hosts
from kit.harness import BIN, BUILD, DIR, ROSTER, other_host, output, start, until, verdict
from kit.tcp import block_udp, list_servers, volunteer

BLOCKED = os.environ.get("UDP") == "blocked"
BCOIN = f"""#!/bin/sh
NODE_BACKEND=js exec node {BUILD}/bcoin/node_modules/bcoin/bin/node --network=regtest \\
  --memory=true --no-wallet --listen=false --workers=false --log-file=false --http-port=8332 "$@"
"""
steps = Path("docs/nodes.md").read_text().split("\n## ")[0].replace("\\\n", "")
commands = [
    line.strip()
    for text in re.findall(r"```sh\n(.*?)\s*```", steps, re.S)
    for line in text.splitlines()
]
assert 0 < len(commands) <= 5, commands

relays_for_other_hosts()
blocks = chain.empty_chain(20)
assert save(blocks[:-1]).returncode == 0
volunteer("server", "10.7.0.1")
list_servers("10.7.0.1")
there = other_host()
if BLOCKED:
    block_udp("10.9.0.2")
for folder in "home", "bin":
    (DIR / folder).mkdir()
shutil.copyfile(BIN / "tessera-client", DIR / "home/tessera-client-amd64")
shutil.copy(ROSTER, DIR / "home")
(DIR / "bin/bcoin").write_text(BCOIN)
(DIR / "bin/bcoin").chmod(0o755)
env = {**os.environ, "HOME": str(DIR / "home"), "PATH": f"{DIR}/bin:{os.environ['PATH']}"}


def typed(command):
    words = *there, "sh", "-c", command
    return subprocess.run(words, cwd=DIR / "home", env=env, capture_output=True, text=True)


for command in commands[:-1]:
    if command.endswith("&"):
        start("shell", "/bin/sh", "-c", command[:-1], before=there, cwd=DIR / "home", env=env)
    else:
        typed(command).check_returncode()
good = f"client: fresh\n  route: {'tcp' if BLOCKED else 'relay'}\n  nodes: 1\n"
assert until(lambda: typed(commands[-1]).stdout.startswith(good), 40), typed(
    commands[-1]
).stdout + output("shell")


def nodes_tip():
    call = """curl -s --noproxy '*' -u "$(cat credentials)" -d '{"method":"getbestblockhash"}'"""
    return typed(call + " 127.0.0.1:8332").stdout


assert until(lambda: blocks[-2].hash in nodes_tip(), 30), nodes_tip() + output("shell")
assert save(blocks[-1:]).returncode == 0
verdict(
    until(lambda: blocks[-1].hash in nodes_tip(), 5),
    f"after {len(commands)} commands: {nodes_tip()}",
)
