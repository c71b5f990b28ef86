#!/usr/bin/python3
"""A pool's neighbours see only its first --bind address.

Both of a pool's lines are cut off from the relays, and the first from its neighbour too. As
clients.md says for a hijack, `submit` is given the bridge's --state. --control: and --key too.
--relays-only: the bridge has that flag, so a server that the roster lists must see nothing at all.
"""
# Variant: --relays-only
import re
import subprocess
import sys
import time

from kit.bridges import start_bridge
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, sh, submit, until, verdict
from kit.neighbours import RELAYS, cut, relays, status
from kit.tcp import list_servers, volunteer

FIRST, SECOND, SERVER, ONLY = "127.1.0.1", "127.2.0.1", "127.3.0.1", "--relays-only" in sys.argv
relays()
volunteer("server", SERVER, "--bind", SERVER)
if ONLY:
    list_servers(SERVER)
key = "--key", next(DIR.glob("net/**/pool*.key")), *["--relays-only"] * ONLY
start_bridge("--state", DIR / "state", *key, "--bind", FIRST, "--bind", SECOND)
assert ONLY or until(lambda: status(DIR / "state")["neighbours"], 30)
sh(f"nft insert rule ip t in ip saddr {SECOND} ip daddr {SERVER} counter")
if ONLY:
    sh(f"nft insert rule ip t in ip saddr {FIRST} ip daddr {SERVER} counter")


def seen():
    rules = subprocess.getoutput("nft list chain ip t in")
    return sum(map(int, re.findall(r"packets (\d+)", rules)))


cut(FIRST, RELAYS)
cut(SECOND, RELAYS)
cut(FIRST, SERVER)
time.sleep(6)
assert seen() == 0
done = submit(empty_chain(1)[0].raw, "--state", DIR / "state", *key * CONTROL)
assert done.returncode in (0, 3), done
verdict(seen() == 0, f"the volunteer got {seen()} packets; exit {done.returncode}")
