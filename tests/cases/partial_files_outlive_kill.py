#!/usr/bin/python3
"""After `kill -9` and a restart that catches up, --blocks and --state hold no half-written files.

strace slows each sync, so that the kill comes while files are being written.

--control stops the client with SIGTERM.
"""
import os
import signal

from kit.followers import padded_chain
from kit.harness import CONTROL, DIR, ROSTER, init, ready, relay, start, until, verdict
from kit.meters import child, submit_all


def drafts(folder="*"):
    return list(DIR.glob(f"{folder}/.*.partial"))


init()
relay(0)
relay(1)
assert ready()
made = padded_chain(16, 100_000)
submit_all(made)
flags = "follow", "--roster", ROSTER, "--state", DIR / "state", "--blocks", DIR / "blocks"
slowly = (
    "strace -f -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=300ms"
)
tracer = start("follow", "tessera-client", *flags, before=slowly.split())
assert until(lambda: drafts("blocks"), 15)
os.kill(child(tracer, "tessera-client"), signal.SIGTERM if CONTROL else signal.SIGKILL)
tracer.wait()
left = len(drafts())
assert left or CONTROL
last = start("follow", "tessera-client", *flags)
assert until(lambda: all((DIR / f"blocks/{block.hash}.raw").exists() for block in made), 15)
last.terminate()
last.wait()
verdict(not drafts(), f"the first run left {left} drafts, and now there are {len(drafts())}")
