#!/usr/bin/python3
"""Beside a client with --proxy, `submit --state` needs the proxy too, and sends nothing without.

The client is paused, and the user forgets --proxy. --control: the client runs.
--sudo: the client has a user of its own. --member: so has the submitter, who may not ask it.
--stopped: the client has ended.
"""
# Variant: --sudo
# Variant: --member
# Variant: --stopped
import re
import shutil
import signal
import subprocess
import sys

from kit.chain import empty_chain
from kit.harness import BIN, CONTROL, DIR, ROSTER, output, sh, start, state, until, verdict
from kit.hidden import relays_and_pools_host
from kit.tcp import PORT, socks_server, volunteer

MEMBER = "--member" in sys.argv
OWNER = 65534 if MEMBER or "--sudo" in sys.argv else 0


def run(command, uid, *flags):
    user = *host, "setpriv", f"--reuid={uid}", "--regid=65534", "--clear-groups"
    common = "--roster", DIR / "roster.toml", "--state", DIR / "state"
    return start(command, program, command, *common, *flags, before=user)


host = relays_and_pools_host()
volunteer("server", "10.6.0.1")
socks_server("10.5.0.1")
program = shutil.copy(BIN / "tessera-client", DIR)
(DIR / "block.raw").write_bytes(empty_chain(1)[0].raw)
sh(f"chmod a+rX {DIR} {DIR}/block.raw && install -m 644 {ROSTER} {DIR}")
sh(f"install -d -o {OWNER} -g 65534 -m 750 {DIR}/state")
flags = "--proxy", "socks5://10.5.0.1:1080", "--neighbour", f"tcp://10.6.0.1:{PORT}"
client = run("follow", OWNER, *flags)
assert until(lambda: state("follow") == "fresh", 20), output("follow")
sh(
    "nft 'add table ip c; add chain ip c in { type filter hook input priority 0; };"
    " add rule ip c in iifname v0 ip daddr 10.8.0.0/24 counter'"
)
if "--stopped" in sys.argv:
    client.terminate()
    client.wait()
elif not CONTROL and not MEMBER:
    client.send_signal(signal.SIGSTOP)
code = run("submit", 65533 if MEMBER else 0, "--timeout", 8, DIR / "block.raw").wait()
sent = int(re.search(r"packets (\d+)", subprocess.getoutput("nft list table ip c"))[1])
verdict(
    (sent, code) == (0, 2) and "--proxy" in output("submit"),
    f"{sent} datagrams went straight to relays; exit {code}: {output('submit')}",
)
