#!/usr/bin/python3
"""A pool's neighbours see only its first --bind address.

Both of a pool's lines are cut off from the relays, and the first from its neighbour too. As
clients.md says for a hijack, `submit` is given the bridge's --state. --control: and --key too.
--relays-only: the bridge has that flag, so a server that the roster lists must see nothing at all.
--stopped: an earlier run had met that server, the bridge has stopped, and it is another user's.
--down: the bridge has stopped, and the host's routes would choose the second address.
"""
# Variant: --down
# Variant: --relays-only --stopped
# Variant: --relays-only
import re
import signal
import subprocess
import sys
import time

from kit.bridges import start_bridge, stop
from kit.chain import empty_chain
from kit.harness import CONTROL, DIR, sh, submit, until, verdict
from kit.neighbours import RELAYS, cut, relays, status
from kit.tcp import list_servers, volunteer

FIRST, SECOND, SERVER, ONLY = "127.1.0.1", "127.2.0.1", "127.3.0.1", "--relays-only" in sys.argv
STOPPED = "--stopped" in sys.argv
relays()
volunteer("server", SERVER, "--bind", SERVER)
if ONLY:
    list_servers(SERVER)
key = "--key", DIR / "net/pool.key", *["--relays-only"] * ONLY
flags = "--state", DIR / "state", "--bind", FIRST, "--bind", SECOND
bridge = start_bridge(*flags, *(key[:2] if STOPPED else key))
assert (ONLY and not STOPPED) or until(lambda: status(DIR / "state")["neighbours"], 30)
if STOPPED:
    stop(bridge, signal.SIGTERM)
    bridge = start_bridge(*flags, *key)
    assert until((DIR / "state/relays-only").exists, 10)
    stop(bridge, signal.SIGTERM)
    sh(f"chown -R nobody {DIR}/state")
if "--down" in sys.argv:
    stop(bridge, signal.SIGTERM)
    sh(f"ip route replace local {SERVER} dev lo src {SECOND} table local")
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
done = submit(
    empty_chain(1)[0].raw, "--state", DIR / "state", *key * CONTROL, *["--bind", FIRST] * STOPPED
)
assert done.returncode in (0, 3), done
verdict(seen() == 0, f"the volunteer got {seen()} packets; exit {done.returncode}")
