#!/usr/bin/python3
"""Beside a client with --proxy, `submit --state` needs the proxy too, and sends nothing without.

The client is paused, and the user forgets --proxy. --control: the client runs.
"""
import re
import signal
import subprocess

from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, ROSTER, output, sh, start, state, until, verdict
from kit.hidden import relays_and_pools_host
from kit.tcp import PORT, follower, socks_server, volunteer

host = relays_and_pools_host()
volunteer("server", "10.6.0.1")
socks_server("10.5.0.1")
flags = "--proxy", "socks5://10.5.0.1:1080", "--neighbour", f"tcp://10.6.0.1:{PORT}"
client = follower("client", *flags, before=host)
assert until(lambda: state("client") == "fresh", 20), output("client")
sh(
    "nft 'add table ip c; add chain ip c in { type filter hook input priority 0; };"
    " add rule ip c in iifname v0 ip daddr 10.8.0.0/24 counter'"
)
if not CONTROL:
    client.send_signal(signal.SIGSTOP)
(DIR / "block.raw").write_bytes(empty_chain(1)[0].raw)
flags = "--roster", ROSTER, "--state", DIR / "client", "--timeout", 8, DIR / "block.raw"
code = start("submit", "tessera-client", "submit", *flags, before=host).wait()
sent = int(re.search(r"packets (\d+)", subprocess.getoutput("nft list table ip c"))[1])
verdict(sent == 0, f"{sent} datagrams went straight to relays; exit {code}: {output('submit')}")
